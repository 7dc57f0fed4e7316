"""What the core asks its shell to do, in this order."""

from collections import deque

from msgspec import Struct

from stoker.host.core.state import DirectCaller, FutureState, SessionState
from stoker.host.execution.interface import ExtendAgent, FeedAgent, StartAgent, StopAgent
from stoker.host.storage.records import Item
from stoker.protocol.messages import Message
from stoker.protocol.outcomes import Result
from stoker.protocol.requests import Span
from stoker.protocol.steps import Tokens
from stoker.workflow.checkpoints import Checkpoint


class SendToNode(Struct, gc=False):
    address: str
    message: Message


class Append(Struct, gc=False):
    """Add a record to a shard's log. `Committed` follows, unless the shard is lost."""

    shard: int
    item: Item
    weight: int


class Notify(Struct, gc=False):
    """Wake the requests that wait for news of this session."""

    shard: int
    session: str


class Defer(Struct, gc=False):
    """Give the session a `Resume` when its tenant's turn comes."""

    session: SessionState


class Borrow(Struct, gc=False):
    """Link another session's files for this rewind. `Borrowed` follows, if it still waits."""

    future: FutureState
    checkpoint: Checkpoint


class WakeAt(Struct, gc=False):
    """Give the core a `TimeUp` then. This replaces the last one."""

    at_s: float


class TurnEnded(Struct, gc=False):
    session: SessionState
    spans: list[Span]
    length_s: float
    """Both are since the session last waited."""
    finished: bool
    """False if it was cut short, or left this host."""


class Show(Struct, gc=False):
    caller: DirectCaller
    tokens: Tokens


class TextStirred(Struct, gc=False):
    """Some viewers have live text to come."""

    is_urgent: bool = False


class AnswerCaller(Struct, gc=False):
    caller: DirectCaller
    result: Result


Effect = (
    Show
    | TextStirred
    | AnswerCaller
    | SendToNode
    | Append
    | Notify
    | Defer
    | Borrow
    | WakeAt
    | TurnEnded
    | StartAgent
    | FeedAgent
    | ExtendAgent
    | StopAgent
)
Outbox = deque[Effect]


def notify(outbox: Outbox, session: SessionState) -> None:
    if session.shard.owned:
        outbox.append(Notify(session.shard.number, session.id))
