"""What tells an agent's clean-up from its ordinary work, once the agent is being stopped."""

from contextvars import Context, ContextVar
from typing import Any


class Stint:
    """A task's work between two cancellations. Calls, tasks and callbacks begun in it share it."""

    __slots__ = ("kept_for", "lineage", "spared")

    def __init__(self, spared: bool = False, kept_for: int = 0) -> None:
        self.lineage: tuple[int, Any] | None = None
        """The hash of its task, and the lineage of the stint that made that task."""
        self.spared = spared
        """It is clean-up, or clean-up needs it, so it goes on although the agent is stopped."""
        self.kept_for = kept_for
        """If not 0, it is ordinary work, and is spared until the clean-up of this number ends."""


class Dismissal(str):
    """The message of a cancellation that the agent's end causes. What is spared refuses it."""

    unasked = True
    """The agent has not cancelled the same work itself, so it may still be counting on it."""


_STINT: ContextVar[Stint | None] = ContextVar("stoker.stint", default=None)
current_stint = _STINT.get


def begin_stint(context: Context, spared: bool) -> Stint:
    stint = Stint(spared)
    try:
        context.run(_STINT.set, stint)
    except RuntimeError:  # It is the context that is running.
        _STINT.set(stint)
    return stint


def in_stint(context: Context, stint: Stint | None) -> Context:
    (copy := context.copy()).run(_STINT.set, stint)
    return copy


def stint_of(context: Context) -> Stint | None:
    return context.get(_STINT)


def is_spared(stint: Stint | None) -> bool:
    return stint is not None and stint.spared


def is_kept(stint: Stint | None) -> bool:
    return stint is not None and stint.spared and stint.kept_for > 0
