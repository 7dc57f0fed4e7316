"""The engine adapters on aiohttp's client, as first written. Run it from the checkout's root:

PYTHONPATH=. python experiments/engine-http/on_aiohttp.py
"""

import asyncio
from functools import cached_property

import aiohttp

from benchmarks import engine_calls
from stoker.engines import probing
from stoker.engines.http import HttpResponse


class AiohttpClient:
    def __init__(self, base, token, keepalive_s):
        self.base, self.keepalive_s, self.closing = base, keepalive_s, None
        self.chat_url = base / "v1/chat/completions"

    @cached_property
    def http(self):
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=self.keepalive_s),
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=5),
            cookie_jar=aiohttp.DummyCookieJar(),
            headers={"Content-Type": "application/json"},
        )

    def send(self, exchange, path, body, now):
        exchange.connecting = asyncio.create_task(self.exchange(exchange, path, body))

    async def exchange(self, exchange, path, body):
        response = await self.request(path, body, exchange.listener)
        exchange.connecting = None
        exchange.done(response)

    async def request(self, path, body=(), listener=None):
        url = self.chat_url if path == b"v1/chat/completions" else self.base / path.decode()
        method, data = ("POST", b"".join(body)) if body else ("GET", None)
        async with self.http.request(method, url, data=data, allow_redirects=False) as response:
            if not listener:
                return HttpResponse(response.status, await response.read())
            while piece := await response.content.readany():
                listener(piece)
            return HttpResponse(response.status, None)

    def close(self):
        self.closing = asyncio.create_task(self.http.close())


if __name__ == "__main__":
    probing.HttpClient = AiohttpClient
    engine_calls.main()
