"""One call to one member: how much it may carry, and how long it may take."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator

from stoker.blobs.interface import BlobsFull, BlobsUnavailable, Names
from stoker.blobs.messages import BlobAnswer, BlobServerLink, Get, Request
from stoker.blobs.names import is_whole, parse_name

BATCH_BYTES = 4 << 20
BATCH_BLOBS = 64
_BATCHES_AT_ONCE = 4
_DEADLINE_S = 5.0
_SLOWEST_BYTES_PER_S = 2e6
_SLOWEST_SYNC_S = 0.2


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


async def in_batches(names: Iterable[str], handle: Callable[[Names], Awaitable[None]]) -> None:
    waiting = list(batches(names))[::-1]
    if len(waiting) == 1:
        return await handle(waiting[0])

    async def work() -> None:
        while waiting:
            await handle(waiting.pop())

    workers = [asyncio.create_task(work()) for _ in waiting[:_BATCHES_AT_ONCE]]
    try:
        await asyncio.gather(*workers)
    finally:
        for worker in workers:
            worker.cancel()


def bytes_moved(request: Request) -> int:
    names = request.names if isinstance(request, Get) else request.blobs
    return sum(parse_name(name).size for name in names)


async def ask(member: BlobServerLink, request: Request) -> BlobAnswer:
    """The answer holds only whole blobs. Raises `BlobsUnavailable`."""
    work_s = bytes_moved(request) / _SLOWEST_BYTES_PER_S + len(request.blobs) * _SLOWEST_SYNC_S
    try:
        async with asyncio.timeout(_DEADLINE_S + work_s):
            answer = await member.call(request)
    except TimeoutError:
        raise BlobsUnavailable(f"{member.name} did not answer in time") from None
    if answer.error:
        raise (BlobsFull if answer.full else BlobsUnavailable)(f"{member.name}: {answer.error}")
    answer.blobs = {name: data for name, data in answer.blobs.items() if is_whole(name, data)}
    return answer
