"""Running the parts of a copy side by side, and off the event loop."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager
from typing import Any, Protocol, TypeVar

T = TypeVar("T")


class RunInThread(Protocol):
    async def __call__(self, work: Callable[..., T], /, *args: Any) -> T:
        """Call a function that blocks. Even if cancelled, it returns only after that."""


async def on_the_spot(work: Callable[..., T], /, *args: Any) -> T:
    return work(*args)


@asynccontextmanager
async def pipeline(
    width: int,
) -> AsyncIterator[Callable[[Coroutine[Any, Any, None]], Awaitable[None]]]:
    """Gives a function that starts a task, and then waits until there is room for another."""
    room = asyncio.Semaphore(width - 1)

    async def start(work: Coroutine[Any, Any, None]) -> None:
        group.create_task(work).add_done_callback(lambda _: room.release())
        await room.acquire()

    try:
        async with asyncio.TaskGroup() as group:
            yield start
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None
