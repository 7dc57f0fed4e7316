"""Models that say what a test tells them to."""

from __future__ import annotations

import inspect
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import msgspec
from xxhash import xxh3_64_hexdigest

from stoker.protocol.outcomes import OutcomeStatus, Result, Timing
from stoker.workflow.encoding.codecs import to_json
from stoker.workflow.tooling import result_of


@dataclass(frozen=True, slots=True)
class ModelRequest:
    pool: str
    messages: list[dict[str, Any]]
    options: dict[str, Any]

    @property
    def text(self) -> Any:
        """The content of the last message."""
        return self.messages[-1].get("content")


Script = Iterable[Any] | Callable[[ModelRequest], Any]
"""The replies in order, or a function of the request, which may be async. A reply is text, an
assistant's message, an exception to fail the attempt with, or any other value to send as JSON."""


def tool_call(name: str, /, **args: Any) -> dict[str, Any]:
    """A reply that asks for a tool."""
    function = {"name": name, "arguments": to_json(args, "the arguments").decode()}
    identity = xxh3_64_hexdigest(msgspec.json.encode(function))
    call = {"id": f"call_{identity}", "type": "function", "function": function}
    return {"role": "assistant", "content": None, "tool_calls": [call]}


class ScriptedModels:
    def __init__(self, scripts: Mapping[str, Script]) -> None:
        self.requests: list[ModelRequest] = []
        self._scripts = {
            pool: script if callable(script) else iter(script) for pool, script in scripts.items()
        }

    async def answer(self, request: ModelRequest) -> Result:
        self.requests.append(request)
        script: Any = self._scripts.get(request.pool, iter(()))
        reply = script(request) if callable(script) else next(script, NotImplemented)
        if inspect.isawaitable(reply):
            reply = await reply
        if reply is NotImplemented:
            raise AssertionError(
                f"the script for {request.pool!r} has no reply to {request.text!r}"
            )
        if isinstance(reply, Exception):
            return result_of(reply)
        if not (isinstance(reply, dict) and reply.get("role") == "assistant"):
            text = reply if isinstance(reply, str) else to_json(reply, "the reply").decode()
            reply = {"role": "assistant", "content": text}
        reason = "tool_calls" if reply.get("tool_calls") else "stop"
        return Result(OutcomeStatus.OK, msgspec.json.encode(reply), Timing(), finish_reason=reason)
