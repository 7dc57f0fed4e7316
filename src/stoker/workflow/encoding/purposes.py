"""What the value that is being encoded is for, where that changes its form or its limit."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from enum import Enum, auto

from stoker.workflow.rules import CARRYING_RULES, current_rules


class Purpose(Enum):
    """The arguments of the first three name their chats, and do not hold them."""

    CHILD = auto()
    CHILD_THAT_MAY_RETURN_THEM = auto()
    RESTART = auto()
    RESULT = auto()
    """A child's result holds only what its chats add to those that the child was given."""


PURPOSE = ContextVar[Purpose | None]("stoker.purpose", default=None)


@contextmanager
def encoding_for(purpose: Purpose | None) -> Iterator[None]:
    token = PURPOSE.set(purpose if current_rules() >= CARRYING_RULES else None)
    try:
        yield
    finally:
        PURPOSE.reset(token)
