"""One call to one member: how much it may carry, and how long it may take."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from itertools import chain, islice
from typing import Any

from stoker.blobs.interface import BlobsFull, BlobsUnavailable, Names
from stoker.blobs.messages import BlobAnswer, BlobServerLink, Get, Link, Request, unwrapped
from stoker.blobs.names import is_whole, parse_name

BATCH_BYTES = 4 << 20
BATCH_BLOBS = 64
_BATCHES_AT_ONCE = 4
_LARGE_BYTES = 1 << 20
_DEADLINE_S = 5.0
_TICKS = 25
"""More turns of the event loop than it takes to connect, to ask and to read a small answer."""
_SLOWEST_BYTES_PER_S = 2e6
_SLOWEST_SYNC_S = 0.2

OnProgress = Callable[[], None]


def batches(names: Iterable[str], scale: int = 1) -> Iterator[list[str]]:
    """A blob that is larger than a batch goes alone."""
    batch: list[str] = []
    total = 0
    for name in names:
        size = parse_name(name).size
        if batch and (total + size > scale * BATCH_BYTES or len(batch) == scale * BATCH_BLOBS):
            yield batch
            batch, total = [], 0
        batch.append(name)
        total += size
    if batch:
        yield batch


async def in_batches(waiting: Iterator[Names], handle: Callable[[Names], Awaitable[None]]) -> None:
    """Handle a few at a time. Each is drawn only when its turn comes."""

    async def work(first: Names) -> None:
        for batch in chain([first], waiting):
            await handle(batch)

    firsts = list(islice(waiting, _BATCHES_AT_ONCE))
    if len(firsts) == 1:
        return await handle(firsts[0])
    workers = [asyncio.create_task(work(first)) for first in firsts]
    try:
        await asyncio.gather(*workers)
    finally:
        for worker in workers:
            worker.cancel()


def bytes_moved(request: Request) -> int:
    request = unwrapped(request)
    names = request.names if isinstance(request, Get) else request.blobs
    return sum(parse_name(name).size for name in names)


def is_large(request: Request) -> bool:
    return bytes_moved(request) > _LARGE_BYTES


class member_timeout:
    """Like `asyncio.timeout`, but one turn of the event loop counts for at most one tick. So a
    process that is busy or was paused does not take its own delay for the member's.

    It gives a function that starts the time again. Every commit makes one, so it must leave no
    cycle behind: a steady flow of those would have the host collect garbage five times a second."""

    def __init__(self, seconds: float) -> None:
        self._loop, self._tick_s = asyncio.get_running_loop(), seconds / _TICKS
        self._timeout = asyncio.timeout(None)
        self._timer: asyncio.TimerHandle | None = None

    async def __aenter__(self) -> Callable[[], None]:
        await self._timeout.__aenter__()
        self._tick(_TICKS)
        return self._restart

    async def __aexit__(self, *error: Any) -> None:
        self._stop()
        await self._timeout.__aexit__(*error)

    def _tick(self, left: int) -> None:
        if left:
            self._timer = self._loop.call_later(self._tick_s, self._tick, left - 1)
        else:
            self._timeout.reschedule(self._loop.time())

    def _stop(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None

    def _restart(self) -> None:
        self._stop()
        if not self._timeout.expired():
            self._timeout.reschedule(None)
            self._tick(_TICKS)


async def in_time(
    member: str, send: Callable[[Request, OnProgress], Awaitable[BlobAnswer]], request: Request
) -> BlobAnswer:
    """Send a request now. Raises `BlobsUnavailable` if the answer is overdue. The time starts
    again whenever `send` says that bytes have moved, so a slow link is no failure."""
    inner = unwrapped(request)
    names = inner.names if isinstance(inner, Link) else inner.blobs  # A link's body is read.
    size = bytes_moved(request) or sum(parse_name(name).size for name in names)
    work_s = size / _SLOWEST_BYTES_PER_S + len(names) * _SLOWEST_SYNC_S
    try:
        async with member_timeout(_DEADLINE_S + work_s) as restart:
            return await send(request, restart)
    except TimeoutError:
        raise BlobsUnavailable(f"{member} did not answer in time") from None


async def ask(member: BlobServerLink, request: Request) -> BlobAnswer:
    """The answer holds only whole blobs. Raises `BlobsUnavailable`."""
    answer = await member.call(request)
    if answer.error:
        raise (BlobsFull if answer.full else BlobsUnavailable)(f"{member.name}: {answer.error}")
    answer.blobs = {name: data for name, data in answer.blobs.items() if is_whole(name, data)}
    return answer
