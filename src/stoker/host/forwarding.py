"""Asking another host, and answering when asked."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import msgspec

from stoker.errors import Refused, StokerError, Unavailable, error_for
from stoker.host.service import ShardMoved
from stoker.net.interface import Endpoint
from stoker.protocol.requests import Ask, Chase, Chased, Reply, Request, Told

logger = logging.getLogger(__name__)

CHASE_S = 0.5
CHASES_UNANSWERED_MAX = 4

_decode_reply = msgspec.msgpack.Decoder(Reply).decode


@dataclass(slots=True)
class _Peer:
    asked: dict[int, tuple[int | None, asyncio.Future[Told]]] = field(default_factory=dict)
    """By id: the shard, and where the answer goes."""
    chased_id: int = 0
    """Requests up to this one have been out for a whole period."""
    unanswered: int = 0

    def resolve(self, told: Told) -> None:
        if (asked := self.asked.get(told.id)) is not None and not asked[1].done():
            asked[1].set_result(told)


class Forwarder:
    """A long poll may rightly go unanswered for a minute, so silence cannot show that it was lost.
    The asker lists what it is waiting for instead, and the other host says what it lacks."""

    def __init__(self, endpoint: Endpoint, first_id: int) -> None:
        self._endpoint = endpoint
        self._last_id = first_id
        self._peers: dict[str, _Peer] = {}
        self._serving: set[int] = set()

    async def ask(self, address: str, request: Request, shard: int | None = None) -> Reply:
        self._last_id = id = self._last_id + 1
        peer = self._peers.get(address) or self._peers.setdefault(address, _Peer())
        answer: asyncio.Future[Told] = asyncio.get_running_loop().create_future()
        peer.asked[id] = shard, answer
        self._endpoint.send(address, Ask(id, request))
        try:
            told = await answer
        finally:
            del peer.asked[id]
        if told.code == Refused.code:
            raise Refused(told.message, told.retry_after_s, told.ticket)
        if told.code:
            raise error_for(told.code, told.message)
        reply: Reply = _decode_reply(told.reply)
        return reply

    async def chase(self) -> None:
        while True:
            await asyncio.sleep(CHASE_S)
            for address, peer in self._peers.items():
                ids = [id for id in peer.asked if id <= peer.chased_id]
                peer.chased_id = self._last_id
                peer.unanswered = peer.unanswered + 1 if ids else 0
                if peer.unanswered > CHASES_UNANSWERED_MAX:
                    peer.unanswered = 0
                    for id in ids:
                        peer.resolve(Told(id, b"", Unavailable.code, "its host did not answer"))
                elif ids:
                    self._endpoint.send(address, Chase(ids))

    def on_told(self, address: str, told: Told) -> None:
        if (peer := self._peers.get(address)) is not None:
            peer.resolve(told)

    def on_chase(self, address: str, chase: Chase) -> None:
        self._endpoint.send(address, Chased([id for id in chase.ids if id not in self._serving]))

    def on_chased(self, address: str, chased: Chased) -> None:
        if (peer := self._peers.get(address)) is not None:
            peer.unanswered = 0
            for id in chased.missing:
                peer.resolve(Told(id, b"", ShardMoved.code, "the request was lost"))

    def on_moved(self, moved: int) -> None:
        """The old owner may be dead, so stop waiting for it."""
        for peer in self._peers.values():
            for id in [id for id, (shard, _) in peer.asked.items() if shard == moved]:
                peer.resolve(Told(id, b"", ShardMoved.code, f"shard {moved} has moved"))

    async def answer(
        self, address: str, ask: Ask, serve: Callable[[Request], Awaitable[Reply]]
    ) -> None:
        id = ask.id
        self._serving.add(id)
        try:
            told = Told(id, msgspec.msgpack.encode(await serve(ask.request)))
        except Refused as refusal:
            told = Told(id, b"", refusal.code, str(refusal), refusal.retry_after_s, refusal.ticket)
        except StokerError as error:
            told = Told(id, b"", error.code, str(error))
        except Exception:  # as the HTTP server does: one request must not stop a host
            logger.exception("a forwarded %s failed", type(ask.request).__name__)
            told = Told(id, b"", StokerError.code, "the session's host failed; see its log")
        self._serving.discard(id)
        self._endpoint.send(address, told)
