"""Messages between local controllers that move a queued step."""

from stoker.protocol.steps import Run, Wire

COPY_ATTEMPT = -1
"""The `attempt` of a copy of a step that seems to hang. To the host it is one more stale attempt,
whose success counts if it comes first, and whose failure does not."""


class Offer(Wire):
    """The holder will not start this step unless the answer is no. A copy is offered while the step
    runs, and gets no answer."""

    source: str
    incarnation: str
    move: int
    """Above every move that the source has made or accepted, so it rises along a step's path."""
    owner: str
    """The address of the host that owns the shard at `run.epoch`."""
    run: Run
    """Addressed to the peer, and with the whole prompt."""
    queued_s: float
    moves: int


class OfferAnswer(Wire, tag="Answer"):
    """Sent at most once for an offer. Its fields name that offer."""

    source: str
    incarnation: str
    move: int
    accepted: bool
