"""A small JSON reply, written in one piece. Most requests end in one, and aiohttp's general
response costs as much as the rest of the HTTP layer."""

import time
from email.utils import formatdate
from functools import lru_cache

from aiohttp import HttpVersion11, web

from stoker.api.origins import ORIGIN_HEADERS

Headers = tuple[tuple[str, str], ...]

_HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n%b\r\n%b"


@lru_cache(maxsize=4)
def _other_headers(second: int, headers: Headers) -> bytes:
    lines = (("Date", formatdate(second, usegmt=True)), *headers)
    return "".join(f"{name}: {value}\r\n" for name, value in lines).encode()


class _Prewritten(web.StreamResponse):
    """It has only what aiohttp's server asks of a response that a handler has returned."""

    status, keep_alive = 200, True

    def __init__(self, data: bytes) -> None:
        self._data = data

    async def prepare(self, request: web.BaseRequest) -> None:
        data, self._data = self._data, b""
        await request.writer.write_eof(data)

    async def write_eof(self, data: bytes = b"") -> None:
        pass


def small_reply(request: web.Request, json: bytes, headers: Headers = ()) -> web.StreamResponse:
    if request.version != HttpVersion11 or not request.keep_alive or request.method == "HEAD":
        return web.Response(body=json, content_type="application/json", headers=headers)
    headers += request.get(ORIGIN_HEADERS, ())
    return _Prewritten(_HEAD % (len(json), _other_headers(int(time.time()), headers), json))
