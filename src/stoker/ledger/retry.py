"""For callers off the hot path, whose calls are safe to repeat."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from stoker.errors import Unavailable

T = TypeVar("T")

_RETRY_S = 0.1


async def with_retries(
    call: Callable[[], Awaitable[T]],
    timeout_s: float = 15.0,
    unless: type[Unavailable] | tuple[()] = (),
) -> T:
    """Repeat a call through an election. After `timeout_s`, raise its last error."""
    clock = asyncio.get_running_loop().time
    deadline = clock() + timeout_s
    while True:
        try:
            return await call()
        except Unavailable as error:
            if isinstance(error, unless) or clock() >= deadline:
                raise
        await asyncio.sleep(_RETRY_S)
