"""Asking another host, and answering when asked."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

from stoker.errors import Refused, StokerError, Unavailable, error_for
from stoker.host.service import ShardMoved
from stoker.net.interface import Endpoint
from stoker.protocol.requests import Ask, Reply, Request, Told

_decode_reply = msgspec.msgpack.Decoder(Reply).decode


class Forwarder:
    def __init__(self, endpoint: Endpoint, first_id: int) -> None:
        self._endpoint = endpoint
        self._last_id = first_id
        self._asked: dict[int, asyncio.Future[Told]] = {}
        self._by_shard: dict[int | None, dict[int, None]] = {}

    async def ask(
        self, address: str, request: Request, wait_s: float, shard: int | None = None
    ) -> Reply:
        loop = asyncio.get_running_loop()
        self._last_id = id = self._last_id + 1
        answer = self._asked[id] = loop.create_future()
        self._by_shard.setdefault(shard, {})[id] = None
        silence = Told(id, b"", Unavailable.code, "the session's host did not answer")
        timer = loop.call_later(wait_s, self.on_told, silence)
        self._endpoint.send(address, Ask(id, request))
        try:
            told = await answer
        finally:
            timer.cancel()
            del self._asked[id], self._by_shard[shard][id]
        if told.code == Refused.code:
            raise Refused(told.message, told.retry_after_s, told.ticket)
        if told.code:
            raise error_for(told.code, told.message)
        reply: Reply = _decode_reply(told.reply)
        return reply

    def on_told(self, told: Told) -> None:
        answer = self._asked.get(told.id)
        if answer is not None and not answer.done():
            answer.set_result(told)

    def on_moved(self, shard: int) -> None:
        """The old owner may be dead, so stop waiting for it."""
        for id in self._by_shard.get(shard, ()):
            self.on_told(Told(id, b"", ShardMoved.code, f"shard {shard} has moved"))

    async def answer(
        self, address: str, id: int, serve: Callable[[Request], Awaitable[Reply]], request: Request
    ) -> None:
        try:
            told = Told(id, msgspec.msgpack.encode(await serve(request)))
        except Refused as refusal:
            told = Told(id, b"", refusal.code, str(refusal), refusal.retry_after_s, refusal.ticket)
        except StokerError as error:
            told = Told(id, b"", error.code, str(error))
        self._endpoint.send(address, told)
