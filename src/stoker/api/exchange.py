"""Reading one HTTP request and writing its reply, within the limits."""

import asyncio
import math
import random
import zlib
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Iterator
from contextlib import aclosing, suppress
from typing import TypeVar, cast

import msgspec
from aiohttp import web

from stoker.api import budget
from stoker.api.bodies import ErrorBody, Problem
from stoker.api.budget import FREE_BYTES, Reservation
from stoker.api.checks import decode_body as decode_body
from stoker.api.checks import is_quick_to_parse, too_large
from stoker.api.connections import WIDE_READ_BYTES, Requests
from stoker.api.parsing import Parsers, joined
from stoker.api.replies import Headers, small_reply
from stoker.errors import BadRequest, Refused, StokerError, Unauthorized, Unavailable
from stoker.limits import VALUE_BYTES_MAX

BODY_BYTES_MAX = VALUE_BYTES_MAX + 4096
PIECE_BYTES = 256 << 10
"""A client must send or take this much within the time that `Reservation.transferring` allows."""
_CHUNKS_MAX = 64
"""Large chunks are copied only once, into the body. Many small ones would waste memory."""
LINGER_S = 10.0
_CLOSED_SHARE = 0.1
"""The share of connections closed after a 503, so that a client behind a load balancer finds
another host. Closing all would cost a TLS handshake for each retry of an outage. Clients of other
APIs try only three times, so theirs are always closed."""
_ZLIB_WINDOW_BITS = {"gzip": 16 + zlib.MAX_WBITS, "deflate": zlib.MAX_WBITS}

ErrorShape = Callable[[int, str, str], object]
"""Makes an error's body of its status, its code and its message."""

ERROR_SHAPES: web.AppKey[dict[str, ErrorShape]] = web.AppKey("error_shapes")
"""How errors are written, by path, for the routes that follow another's API."""
ROOM = web.RequestKey("room", Reservation)
PARSERS = web.AppKey("parsers", Parsers)

T = TypeVar("T")


async def read_body(
    request: web.Request, content_type: str = "application/json", most: int = BODY_BYTES_MAX
) -> bytes:
    """The bytes of a body, whose type must be one that no form in a browser can send.

    A large body waits for room in the host's budget, and holds it until the request ends.
    """
    if request.content_type != content_type or "Content-Type" not in request.headers:
        raise BadRequest(f"send the body with `Content-Type: {content_type}`")
    length, room = request.content_length, request[ROOM]
    if (length or 0) > most:
        raise too_large("the request's body", most)
    encoding = request.headers.get("Content-Encoding", "identity").lower()
    if encoding == "identity" and length is not None:
        if length <= FREE_BYTES and request.content.is_eof():
            return request.content.read_nowait()
        await room.reserve_for_upload(length)
        if room.size:  # It has room for all, so its socket need not pause after each read.
            request.content.set_read_chunk_size(WIDE_READ_BYTES)
            with cast(Requests, request.protocol).expecting(length):
                return await _read_pieces(request, encoding, most)
    return await _read_pieces(request, encoding, most)


async def _read_pieces(request: web.Request, encoding: str, most: int) -> bytes:
    room = request[ROOM]
    pieces, size = [], 0
    async with aclosing(_received(request, most)) as received:
        async for piece in received if encoding == "identity" else _inflated(received, encoding):
            pieces.append(piece)
            if (size := size + len(piece)) > most:
                raise too_large("the request's body", most)
            if size > max(room.size, FREE_BYTES):  # Its length is not known.
                await room.reserve_for_upload(BODY_BYTES_MAX if size <= BODY_BYTES_MAX else most)
    room.hold(size)
    return await joined(pieces)


async def refuse_fields(request: web.Request) -> None:
    """Refuse a body on a route that takes none. An empty one such as `{}` does no harm."""
    async with aclosing(_received(request)) as received:
        async for chunk in received:
            if chunk.strip(b'{}[]" \t\r\n') not in (b"", b"null"):
                raise BadRequest("this route takes no body: its options go in the query")


def release_body(request: web.Request) -> None:
    """Give back the room of a long request that has dropped its body, and all made from it."""
    request[ROOM].hold(0)


async def _received(request: web.Request, most: int = BODY_BYTES_MAX) -> AsyncGenerator[bytes]:
    content, room = request.content, request[ROOM]
    cast(Requests, request.protocol).widen_window()
    while not content.at_eof():
        chunks, goal = list[bytes](), PIECE_BYTES if room.size else FREE_BYTES + 1
        try:
            async with room.transferring():
                while goal > 0 and (chunk := await content.readany()):
                    chunks.append(chunk)
                    goal -= len(chunk)
                    if len(chunks) > _CHUNKS_MAX:
                        chunks = [b"".join(chunks)]
                    if not content.at_eof():
                        await asyncio.sleep(0)  # Reading what has arrived does not yield.
        except TimeoutError as stall:
            raise _stalled(stall) from None
        except web.RequestPayloadError:
            raise BadRequest("the request's body is not framed as it says") from None
        if content.total_bytes > most:
            raise too_large("the request's body", most)
        for chunk in chunks if len(chunks) <= _CHUNKS_MAX // 4 else [b"".join(chunks)]:
            yield chunk


def _stalled(stall: TimeoutError) -> StokerError:
    slow = f"the request's body stalled: less than {PIECE_BYTES >> 10} KiB came in"
    if isinstance(stall, budget.CrowdedOut):
        waiting = "while this tenant's other requests waited for its room"
        return Unavailable(f"{slow} {budget.CROWDED_STALL_S:g} s, {waiting}")
    return BadRequest(f"{slow} {budget.STALL_S:g} s")


async def _inflated(pieces: AsyncIterator[bytes], encoding: str) -> AsyncIterator[bytes]:
    """aiohttp would inflate on nobody's share of the time, even a body that was refused."""
    if encoding not in _ZLIB_WINDOW_BITS:
        raise BadRequest("a body's `Content-Encoding` may be only gzip or deflate")
    inflater = zlib.decompressobj(_ZLIB_WINDOW_BITS[encoding])
    with suppress(zlib.error):
        async for piece in pieces:
            while inflated := inflater.decompress(piece, FREE_BYTES):
                yield inflated
                piece = inflater.unconsumed_tail
                await asyncio.sleep(0)
            if inflater.unused_data:
                break
    if not inflater.eof or inflater.unused_data:
        raise BadRequest(f"the request's body is not one whole {encoding} stream")


async def discard_body(request: web.Request, response: web.StreamResponse) -> None:
    """Answer, and then read what is left. Closing at once would reset the connection, and a
    client that is still sending would never see the answer."""
    cast(Requests, request.protocol).widen_window()
    with suppress(TimeoutError, ConnectionError, web.RequestPayloadError):
        async with asyncio.timeout(LINGER_S):
            await response.prepare(request)
            await response.write_eof()
            while await request.content.readany():  # noqa: ASYNC110
                await asyncio.sleep(0)


async def parse(request: web.Request, function: Callable[..., T], body: bytes, *args: object) -> T:
    """`function(body, *args)`: at once if that JSON is quick to parse, or else in a worker
    process. See `Parsers.call` for what `function` must be."""
    if is_quick_to_parse(body):
        return function(body, *args)
    return await request.app[PARSERS].call(request[ROOM].tenant, function, body, args)


async def write(request: web.Request, response: web.StreamResponse, *parts: bytes) -> None:
    """Write to a prepared response. Raises `ConnectionError` if the reader is gone or stalls."""
    size, transport = sum(map(len, parts)), request.transport
    if size <= FREE_BYTES // 2 and transport and not transport.get_write_buffer_size():
        await response.write(b"".join(parts))  # This cannot wait, so it needs no timer.
        return
    room = request[ROOM]
    held = room.size
    room.hold(max(size, held))
    try:
        for number, piece in enumerate(recut(parts, PIECE_BYTES)):
            if number:
                await asyncio.sleep(0)  # Writing to a quick reader does not yield.
            async with room.transferring():
                await response.write(piece)
    except TimeoutError:
        if transport is not None:
            transport.abort()
        raise ConnectionResetError("the reader is too slow") from None
    room.hold(held)


def recut(parts: Iterable[bytes], size: int) -> Iterator[bytes]:
    """Yield the same bytes in pieces of this size."""
    piece = bytearray()
    for part in parts:
        rest = memoryview(part)
        while len(rest) >= (wanted := size - len(piece)):
            piece += rest[:wanted]
            yield bytes(piece)
            piece, rest = bytearray(), rest[wanted:]
        piece += rest
    if piece:
        yield bytes(piece)


async def reply(request: web.Request, body: object) -> web.StreamResponse:
    return await reply_encoded(request, msgspec.json.encode(body))


async def reply_encoded(
    request: web.Request, *json: bytes, headers: Headers = ()
) -> web.StreamResponse:
    size = sum(map(len, json))
    if size <= FREE_BYTES:  # aiohttp buffers this much without waiting for the reader.
        return small_reply(request, b"".join(json), headers)
    response = web.StreamResponse(headers=[("Content-Type", "application/json"), *headers])
    response.content_length = size
    await response.prepare(request)
    await write(request, response, *json)
    return response


def error_reply(
    error: StokerError, status: int = 0, shape: ErrorShape | None = None
) -> web.Response:
    status = status or error.http_status
    problem = Problem(error.code, str(error).encode(errors="replace").decode())
    headers = {}
    if isinstance(error, Refused):
        problem.retry_after_s, problem.ticket = error.retry_after_s, error.ticket
        headers["Retry-After"] = str(math.ceil(error.retry_after_s))
    elif isinstance(error, Unavailable):
        headers["Retry-After"] = "1"
    elif isinstance(error, Unauthorized):
        headers["WWW-Authenticate"] = "Bearer"
    body = shape(status, problem.code, problem.message) if shape else ErrorBody(problem)
    response = web.Response(
        status=status,
        headers=headers,
        body=msgspec.json.encode(body),
        content_type="application/json",
    )
    if isinstance(error, Unavailable) and (shape or random.random() < _CLOSED_SHARE):
        response.force_close()
    return response
