"""Joins the blob store's calls for the compactions of all of a host's shards.

A call costs each member a request, a thread's turn and a sync of its disk, and a deletion also
costs a commit on each. With a thousand shards, each compaction has only a session or two for it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from typing import Generic, TypeVar

from stoker.blobs.interface import Blobs, BlobsFull, BlobsUnavailable
from stoker.errors import Unavailable

T = TypeVar("T")

PUT_GAP_S, DELETE_GAP_S = 0.2, 1.0


class BatchedCalls(Generic[T]):
    """A call goes at once if none has begun within `gap_s`. Otherwise it shares the next."""

    def __init__(self, call: Callable[[dict[str, T]], Awaitable[None]], gap_s: float) -> None:
        self._call = call
        self._gap_s = gap_s
        self._waiting: dict[asyncio.Future[Unavailable | None], Mapping[str, T]] = {}
        self._wanted = asyncio.Event()

    async def __call__(self, blobs: Mapping[str, T]) -> None:
        outcome: asyncio.Future[Unavailable | None] = asyncio.get_running_loop().create_future()
        self._waiting[outcome] = blobs
        self._wanted.set()
        if (failure := await outcome) is not None:
            raise (BlobsFull if isinstance(failure, BlobsFull) else BlobsUnavailable)(str(failure))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while await self._wanted.wait():
                group.create_task(self._send())
                await asyncio.sleep(self._gap_s)

    async def _send(self) -> None:
        self._wanted.clear()
        waiting, self._waiting, failure = self._waiting, {}, None
        wanted = (blobs for outcome, blobs in waiting.items() if not outcome.cancelled())
        try:
            await self._call({name: it for blobs in wanted for name, it in blobs.items()})
        except Unavailable as error:
            failure = error.with_traceback(None)
        for outcome in waiting:
            if not outcome.cancelled():
                outcome.set_result(failure)


class BatchedBlobs:
    def __init__(self, store: Blobs) -> None:
        self.store = store
        self.put = BatchedCalls[bytes](lambda blobs: store.put(blobs), PUT_GAP_S)
        self.delete = BatchedCalls[None](lambda names: store.delete([*names]), DELETE_GAP_S)
