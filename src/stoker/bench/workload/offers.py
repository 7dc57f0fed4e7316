"""The workload's tools as a model is told of them: with about 900 bytes of schema each."""

import inspect
from collections.abc import Awaitable, Callable
from functools import cache
from typing import Any, Literal

from msgspec import Raw, json

import stoker
from stoker.bench.workload.tools import ToolOrder, ToolOutcome
from stoker.standins.text import text

_DESCRIPTION_TOKENS = 85


def description(name: str) -> str:
    return text(name, _DESCRIPTION_TOKENS)


@cache
def schema(number: int) -> Raw:
    """What a client that writes its own requests offers."""

    async def never(order: ToolOrder) -> ToolOutcome:
        raise NotImplementedError

    name = f"tool_{number}"
    return Raw(json.encode(stoker.App("offers").tool(name=name)(offerable(name, never)).schema()))


def offerable(
    name: str, run: Callable[..., Awaitable[ToolOutcome]], is_method: bool = False
) -> Callable[..., Awaitable[ToolOutcome]]:
    """`run` with a coding tool's parameters. A model writes `text`. The agent adds `order`."""

    async def tool(
        text: str,
        order: ToolOrder | None = None,
        path: str = "",
        limit: int = 100,
        mode: Literal["read", "write", "append"] = "read",
        globs: list[str] | None = None,
    ) -> ToolOutcome:
        return await run(_with_input(order, text))

    async def method(self: Any, text: str, order: ToolOrder | None = None, **_: Any) -> ToolOutcome:
        return await run(self, _with_input(order, text))

    signature = inspect.signature(tool)
    if is_method:
        this = inspect.Parameter("self", inspect.Parameter.POSITIONAL_OR_KEYWORD)
        signature = signature.replace(parameters=[this, *signature.parameters.values()])
    made: Any = method if is_method else tool
    made.__signature__, made.__annotations__ = signature, tool.__annotations__
    made.__doc__ = description(name)
    return made  # type: ignore[no-any-return]


def _with_input(order: ToolOrder | None, text: str) -> ToolOrder:
    assert order is not None
    order.input += text
    return order
