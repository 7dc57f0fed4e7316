"""The stand-in tools. A result is a function of the input, and of the workspace if there is one."""

import asyncio
from collections.abc import Awaitable, Callable
from zlib import crc32

from msgspec import Struct

from stoker.bench.kit import Kit, instance_index
from stoker.standins.text import written


class ToolOrder(Struct, array_like=True, gc=False, omit_defaults=True):
    step: int
    seconds: float
    tokens: int
    input: str
    confined: bool = False
    """It is a command in a real workspace."""


class ToolOutcome(Struct, array_like=True, gc=False):
    text: str
    step: int
    stamp: int
    """Differs between attempts, so that two values of one step can be told apart."""


def work_out(
    order: ToolOrder, state: int, bytes_per_token: int, source_text: bool
) -> tuple[str, int]:
    """The result, and the workspace's next state. A stateless tool starts from 0."""
    state = crc32(order.input.encode(), state)
    return written(order.step ^ state, order.tokens, bytes_per_token, source_text), state


async def run_tool(
    kit: Kit,
    order: ToolOrder,
    sandbox: str,
    state: int = 0,
    holder: int = 0,
    work: Callable[[float], Awaitable[None]] = asyncio.sleep,
) -> tuple[ToolOutcome, int]:
    """Take the order's time, and record it. `holder` is as in `records.STARTS`."""
    setup, recorder, instance = kit.setup, kit.recorder, instance_index(sandbox)
    seconds = order.seconds * setup.slow_sandboxes.get(sandbox, 1.0) / setup.speed
    started_at, finished = kit.wall(), False
    recorder.starts.add(order.step, instance, holder, started_at)
    try:
        if seconds or order.confined:
            await work(seconds)
        finished = True
    finally:
        at = kit.wall()
        slept_s = seconds if finished else min(seconds, at - started_at)
        recorder.ends.add(
            order.step, instance, holder, finished, 0, 0, 0.0, slept_s, 0.0, started_at, at
        )
    result, state = work_out(order, state, setup.bytes_per_token, setup.source_text)
    return ToolOutcome(result, order.step, kit.stamp()), state
