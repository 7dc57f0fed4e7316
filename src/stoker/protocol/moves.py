"""Messages between local controllers that move a queued step."""

from stoker.protocol.steps import Run, Wire


class Offer(Wire):
    """The holder will not start this step unless the answer is no."""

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


class Answer(Wire):
    """Sent at most once for an offer. Its fields name that offer."""

    source: str
    incarnation: str
    move: int
    accepted: bool
