"""Makes the ids of LangGraph's checkpoints replay, and so those of its tasks and interrupts.

LangGraph takes them from the machine's clock, and has no setting for that.
"""

from typing import Any
from weakref import WeakKeyDictionary

from langgraph.checkpoint import base
from langgraph.checkpoint.base.id import UUID, uuid6
from langgraph.pregel import _checkpoint

from stoker.workflow.replay.loop import IO_GUARD
from stoker.workflow.replay.run import WorkflowRun, current
from stoker.workflow.verbs import now, uuid

_TICKS_BEFORE_1970 = 0x01B21DD213814000
_LAST_TICKS = WeakKeyDictionary[WorkflowRun, int]()


def _next_id(*args: Any, **kwargs: Any) -> UUID:
    """They must rise, since a checkpointer takes the greatest for the latest."""
    if IO_GUARD.get() is None:
        return uuid6(*args, **kwargs)
    run = current("a graph")
    ticks = int(now().timestamp() * 1e7) + _TICKS_BEFORE_1970
    ticks = _LAST_TICKS[run] = max(ticks, _LAST_TICKS.get(run, 0) + 1)
    return UUID(int=ticks >> 12 << 80 | (ticks & 0xFFF) << 64 | uuid().node, version=6)


def replay_checkpoint_ids() -> None:
    for module in base, _checkpoint:
        vars(module)["uuid6"] = _next_id
