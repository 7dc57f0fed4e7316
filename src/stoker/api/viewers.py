"""One client's stream of server-sent events. Live text goes straight to its socket."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from aiohttp import HttpVersion11, web

from stoker.api import bodies
from stoker.api.budget import FREE_BYTES
from stoker.api.exchange import ROOM, write
from stoker.api.live import TextReader, update_in
from stoker.api.streams import (
    DELETED,
    GENERATION_HEADER,
    STREAM_HEADERS,
    FrameWriter,
    advance,
)
from stoker.errors import NotFound, StokerError
from stoker.protocol.entrances import Entrance
from stoker.protocol.requests import Events, LiveUpdate, ReadEvents, Reply

SLOW_READER_S = 0.1
"""How often to look whether a reader that had fallen behind has room again."""
ENTRANCE = web.AppKey[Entrance | None]("entrance")
"""This host's own."""

Answer = tuple[Reply, list[bytes]]
"""A reply, and the values that were detached from it."""


class EventStream:
    _frames: FrameWriter

    def __init__(
        self, request: web.Request, ask: Callable[[ReadEvents], Awaitable[Answer]]
    ) -> None:
        if request.transport is None:
            raise ConnectionResetError("the client has left")
        self._request, self._transport, self._ask = request, request.transport, ask
        self._is_chunked = request.version >= HttpVersion11
        self._response = web.StreamResponse(headers=STREAM_HEADERS)
        own = request.app[ENTRANCE]
        self._entrance = own if own and request.headers.get("Host") == own.address else None
        """None: the client came through a proxy, and so is not told of other hosts."""

    async def serve(self, first: ReadEvents) -> web.StreamResponse:
        reader = None if first.tokens_after is None else TextReader(first.tokens_after, self._show)
        # Until something is sent, an error can have its own status.
        question = await self._relay(first, reader)
        with suppress(StokerError):
            try:
                while question:
                    question = await self._relay(question, reader)
            except NotFound:
                await write(self._request, self._response, DELETED)
        return self._response

    async def _relay(self, question: ReadEvents, reader: TextReader | None) -> ReadEvents | None:
        request, response = self._request, self._response
        if reader is None:
            answer, values = await self._ask(question)
        else:
            answer, values = await reader.poll(self._ask_with_room, question, _update_in)
        batch, following = advance(question, answer)
        assert isinstance(answer, Events)
        owner = answer.live.owner if answer.live and following else None
        if owner and self._entrance not in (None, owner):
            batch.append(owner)
        if not response.prepared:
            generation = response.headers[GENERATION_HEADER] = answer.status.generation
            self._frames = FrameWriter(generation, question.after, question.cursor_at)
            await response.prepare(request)
        await write(request, response, *bodies.attach_values(self._frames.encode(batch), values))
        request[ROOM].hold(0)
        if len(answer.events) > 1 or values:
            await asyncio.sleep(0)  # Catching up on an ended session need not wait for anything.
        return following

    def _show(self, update: LiveUpdate) -> bool:
        """A reader that is behind is sent nothing. Its cursor stays, so it misses nothing."""
        transport = self._transport
        if transport.get_write_buffer_size() >= FREE_BYTES or transport.is_closing():
            return False
        frames = self._frames.encode_text(update.pieces, update.cursor)
        transport.write(b"%x\r\n%b\r\n" % (len(frames), frames) if self._is_chunked else frames)
        return True

    def _is_behind(self) -> bool:
        return self._transport.get_write_buffer_size() >= FREE_BYTES

    async def _ask_with_room(self, question: ReadEvents) -> Answer:
        if self._is_behind():
            try:
                async with self._request[ROOM].transferring():
                    while self._is_behind():  # noqa: ASYNC110
                        await asyncio.sleep(SLOW_READER_S)
            except TimeoutError:
                self._transport.abort()
                raise ConnectionResetError("the reader is too slow") from None
        return await self._ask(question)


def _update_in(answer: Answer) -> LiveUpdate | None:
    return update_in(answer[0])
