"""Which cell makes a direct call. A chat's cache is in one cell, and any host may get its requests.

So a call goes to the cell that would have a session of its name: the client's id for it, or else
its opening messages. Many chats may open alike, so a host passes over a cell that already has
clearly more than its share of that host's calls, or has no server. Nothing here can change an
answer.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import count

from msgspec import json
from msgspec.structs import replace
from xxhash import xxh3_64

from stoker.context import NodeContext
from stoker.errors import Unavailable
from stoker.host.cluster.cells import Cells
from stoker.host.core.direct import UNSERVED_S, no_server
from stoker.host.serving.service import ShardMoved
from stoker.protocol.deltas import Delta
from stoker.protocol.direct import Called, CallFor, DirectCall, Listener, Streamed
from stoker.protocol.outcomes import OK, Failure, Result

SHARE_SLACK, CALLS_SLACK = 1.25, 16
CELLS_TRIED = 8
OFFER_GAP_S = 1.0
PASS_OVER_S = 300.0
"""How long a cell comes last for a pool's calls, once one has waited there in vain."""

Call = Callable[[DirectCall], Awaitable[Result]]


class Spreader:
    def __init__(
        self, ctx: NodeContext, cells: Cells, call_here: Call, serves: Callable[[str], bool]
    ) -> None:
        """`serves` tells whether this host reaches a server of a pool."""
        self._serves = serves
        self._ctx = ctx
        self._cells = cells
        self._call_here = call_here
        self._under_way = Counter[int]()
        self._passed_over_until_s: dict[tuple[int, str], float] = {}
        self._listeners: dict[int, Listener] = {}
        self._serials = count(xxh3_64(ctx.incarnation.encode()).intdigest() >> 16)

    async def call(self, call: DirectCall) -> Result:
        if not self._cells.atlas.cards:
            return await self._call_here(call)
        self._under_way[cell := self._choose(call)] += 1
        try:
            return await self._call_where_served(call, cell)
        finally:
            self._under_way[cell] -= 1

    async def _call_where_served(self, call: DirectCall, chosen: int) -> Result:
        """Offer the call to one cell after another, until one has a server or the time is up."""
        now, own = asyncio.get_running_loop().time, self._ctx.node.cell
        give_up_s, has_failed = now() + UNSERVED_S, False
        while True:
            cells = dict.fromkeys([chosen, own, *self._cells.others()])
            in_touch = [cell for cell in cells if cell == own or self._cells.is_up(cell)]
            in_touch.sort(key=lambda cell: self._is_passed_over(cell, call.pool))
            for cell in in_touch[:CELLS_TRIED]:
                if (result := await self._offer(cell, call)) is None:
                    continue
                if has_failed or not _found_no_server(result):
                    return result
                has_failed = True  # It took the call, and then had no sound server for a minute.
                self._passed_over_until_s[cell, call.pool] = now() + PASS_OVER_S
            if now() >= give_up_s:
                return no_server()
            await asyncio.sleep(OFFER_GAP_S)

    async def _offer(self, cell: int, call: DirectCall) -> Result | None:
        if not self._cells.is_other(cell):
            return await self._call_here(call) if self._serves(call.pool) else None
        with suppress(Unavailable, ShardMoved):
            return await self._call_in(cell, call)
        return None

    async def answer(self, request: CallFor) -> Called:
        def stream(offset: int, text: Delta) -> None:
            self._ctx.endpoint.send(request.stream_to, Streamed(request.serial, offset, text))

        call = replace(request.call, listener=stream if request.stream_to else None)
        return Called(await self._offer(self._ctx.node.cell, call))

    def on_streamed(self, piece: Streamed) -> None:
        if listener := self._listeners.get(piece.serial):
            listener(piece.offset, piece.text)

    def _choose(self, call: DirectCall) -> int:
        atlas, shards, name = (
            self._cells.atlas,
            self._ctx.cluster.shards,
            xxh3_64(call.tenant.encode()),
        )
        opening = call.messages[: call.replies[0]] if call.replies else call.messages
        for part in [call.session.encode(errors="replace")] if call.session else opening:
            name.update(part)
        for _ in range(CELLS_TRIED):
            cell = atlas.hints.get(name.intdigest() % shards, self._ctx.node.cell)
            fair = self._under_way.total() * atlas.shard_counts[cell] / shards
            has_room = self._under_way[cell] < SHARE_SLACK * fair + CALLS_SLACK
            if has_room and self._cells.is_up(cell) and not self._is_passed_over(cell, call.pool):
                return cell
            name.update(b".")
        return self._ctx.node.cell

    def _is_passed_over(self, cell: int, pool: str) -> bool:
        now = asyncio.get_running_loop().time()
        return now < self._passed_over_until_s.get((cell, pool), now)

    async def _call_in(self, cell: int, call: DirectCall) -> Result | None:
        # A header's bytes that are not UTF-8 arrive as surrogates, which no message can hold.
        session, agent = (
            id.encode(errors="backslashreplace").decode() for id in (call.session, call.agent)
        )
        sent = replace(call, session=session, agent=agent, listener=None, transcript=None)
        request = CallFor(sent, next(self._serials))
        if call.listener:
            request.stream_to = self._ctx.endpoint.address
            self._listeners[request.serial] = call.listener
        try:
            # One host only, or two attempts could stream to the same listener.
            reply = await self._cells.ask(cell, request, tries=1)
        finally:
            self._listeners.pop(request.serial, None)
        assert isinstance(reply, Called)
        return reply.result


def _found_no_server(result: Result) -> bool:
    return result.status is not OK and json.decode(result.value, type=Failure).kind == "Unavailable"
