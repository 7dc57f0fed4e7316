"""What a model had said when its call was cancelled. See journal/live-text.md."""

from typing import Any

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.messages import Message, Reply
from stoker.workflow.replay.futures import Future

CANCELLED = "cancelled"
"""The `finish_reason` of a partial reply."""


async def partial_reply(call: Future[Any]) -> Reply:
    """The text that viewers were shown of a model call that has been cancelled.

    It commits with the cancellation, so this waits for that. It has no tool calls, since nothing
    would answer them. If nobody was watching, or the call was a tool's, its content is empty."""
    if not (isinstance(call, Future) and call.cancelled()):
        raise BadRequest("partial_reply takes the future of a call that has been cancelled")
    if (work := call._work) is not None:
        waiter = call.get_loop().create_future()
        work.settle_waiters = (*getattr(work, "settle_waiters", ()), waiter)
        await waiter
    said = msgspec.json.decode(getattr(call, "_partial", b"") or b"{}")
    said.pop("tool_calls", None)
    return Reply(Message(said, role="assistant", content=said.get("content") or ""), CANCELLED)
