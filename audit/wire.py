"""A plain HTTP client. Each try goes to a host at random, and is often given up too soon."""

import asyncio
import contextlib
import json
import random
import ssl
import time
from typing import NamedTuple

import aiohttp

BROKEN = (aiohttp.ClientError, OSError)


class Reply(NamedTuple):
    status: int
    """0 if there was no answer."""
    body: object
    host: str
    since: float


class Wire:
    def __init__(self, plan):
        self.plan = plan
        self.hosts = {place.name: f"https://{place.address()}" for place in plan.of("host")}
        trust = ssl.create_default_context(cafile=plan.folder / "tls" / "ca.crt")
        self._http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=trust, limit=0), read_bufsize=4 << 20
        )
        self._shunned = {}

    async def aclose(self):
        await self._http.close()

    def pick(self):
        """Mostly a host that answered lately. The rest are those most likely to be stale."""
        hosts = [host for host in self.hosts if self._shunned.get(host, 0) < time.time()]
        return random.choice(hosts if hosts and random.random() < 0.85 else [*self.hosts])

    def request(self, method, host, path, tenant, body=None, headers=None):
        headers = {"Content-Type": "application/json", **(headers or {})}
        if tenant:
            headers["Authorization"] = f"Bearer {self.plan.tokens.get(tenant, tenant)}"
        data = body if body is None or isinstance(body, bytes) else json.dumps(body)
        return self._http.request(method, self.hosts[host] + path, data=data, headers=headers)

    async def once(self, method, path, tenant, body=None, headers=None, limit_s=None, host=None):
        host, since = host or self.pick(), time.time()
        with contextlib.suppress(*BROKEN):
            async with (
                asyncio.timeout(limit_s or random.choice([0.02, 0.5, 2, 2, 4, 8])),
                self.request(method, host, path, tenant, body, headers) as response,
            ):
                kinds = {
                    "application/json": response.json,
                    "application/octet-stream": response.read,
                }
                body = await kinds.get(response.content_type, response.text)()
                return Reply(response.status, body, host, since)
        if time.time() - since > 0.6:
            self._shunned[host] = time.time() + 2
        return Reply(0, None, host, since)

    async def insist(self, *arguments, **options):
        while (reply := await self.once(*arguments, **options)).status in (0, 503):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        return reply

    async def ready(self):
        for host in self.hosts:
            while (await self.once("GET", "/ready", "", host=host)).status != 200:  # noqa: ASYNC110
                await asyncio.sleep(0.2)


async def frames(response):
    """Yields each server-sent event as a dict of its fields. A frame with no data is no event."""
    fields = {}
    async for raw in response.content:
        name, _, text = raw.decode().rstrip("\r\n").partition(":")
        if name:
            fields[name] = text.removeprefix(" ")
        elif fields and raw.strip() == b"":
            if "data" in fields:
                yield fields
            fields = {}
