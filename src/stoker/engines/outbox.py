"""Cache orders on their way to an engine."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from stoker.engines.failures import EngineError
from stoker.engines.http import ReplyTooLarge

ORDERS_MAX = 10_000
SEND_TIMEOUT_S = 5.0

Orders = dict[str, float | None]
"""The newest rank for each chat. None releases it."""


class CacheOrderQueue:
    """Sends a batch at a time. Orders only save time, so those that fail or overflow are lost."""

    def __init__(self, send: Callable[[Orders], Awaitable[object]], linger_s: float) -> None:
        self._send = send
        self._linger_s = linger_s
        self._orders: Orders = {}
        self._batches = 0
        self._task: asyncio.Task[None] | None = None

    def put(self, chat: str, rank: float | None) -> None:
        if len(self._orders) < ORDERS_MAX or chat in self._orders:
            self._orders[chat] = rank
        if self._task is None:
            self._task = asyncio.create_task(self._flush())

    def take(self) -> Orders:
        orders, self._orders = self._orders, {}
        self._batches += 1
        return orders

    async def close(self) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def _flush(self) -> None:
        while self._orders:
            batches = self._batches
            await asyncio.sleep(self._linger_s)
            if batches == self._batches:
                with suppress(EngineError, ReplyTooLarge, OSError):
                    async with asyncio.timeout(SEND_TIMEOUT_S):
                        await self._send(self.take())
        self._task = None
