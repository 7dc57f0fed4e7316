"""A step's life in one local controller.

    Run -> QUEUED -> RUNNING -> FINISHED -> (Drop)
            |  ^
            v  | declined
           OFFERED -> (accepted: Moved; no answer: Returned)

A RUNNING step whose reply is interrupted is QUEUED again, with what it has written.
A step that backpressure keeps from starting is BLOCKED, and later QUEUED again.
A Drop ends it in any phase.
"""

from typing import Final

from stoker.policy.interface import Job
from stoker.protocol.live import LiveText
from stoker.protocol.outcomes import Result
from stoker.protocol.steps import BegunReply, ChatDelta, Invoke, Run

QUEUED: Final = "queued"
BLOCKED: Final = "blocked"
OFFERED: Final = "offered"
RUNNING: Final = "running"
FINISHED: Final = "finished"


class HeldJob(Job):
    """The scheduler's `Job`, with the controller's own fields in the same allocation."""

    __slots__ = (
        "attempt",
        "finished_s",
        "large_bytes",
        "move",
        "phase",
        "repeats",
        "result",
        "run",
        "since_s",
        "text",
        "told_epoch",
        "warmed_s",
    )  # fmt: skip

    run: Run
    attempt: int
    """The host's latest. It is above `run.attempt` if the host asked again for work under way."""
    phase: str
    since_s: float
    """When it was offered, or started, or its result was last sent."""
    move: int
    text: LiveText | None
    """What it has streamed, for a host that lacks some of it."""
    result: Result
    finished_s: float
    large_bytes: int
    """The size of its result, if that is a success and too large to repeat unasked. Else 0."""
    told_epoch: int
    repeats: int
    warmed_s: float


def begun_of(run: Run) -> BegunReply | None:
    return run.work.begun if type(run.work) is ChatDelta else None


def fence_of(run: Run) -> int:
    work = run.work
    return work.target.fence if type(work) is Invoke and work.target is not None else 0
