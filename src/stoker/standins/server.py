"""Many stand-in model servers in one process, each on its own port."""

import time
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager

from aiohttp import web
from msgspec import Struct

from stoker.standins.routes import Routes
from stoker.standins.runner import Runner
from stoker.standins.spec import ModelSpec, Record
from stoker.standins.text import text

_READ_BUFFER_BYTES = 1 << 20
_BACKLOG = 1024


class Served(Struct, forbid_unknown_fields=True):
    name: str
    port: int = 0
    spec: ModelSpec = ModelSpec()


class Fleet(Struct, forbid_unknown_fields=True):
    servers: list[Served]
    host: str = "127.0.0.1"


@asynccontextmanager
async def serving(
    fleet: Fleet, record: Callable[[Record], None] | None = None
) -> AsyncIterator[dict[str, str]]:
    """Serve for the length of the block. Gives each server's base URL, by name.

    A request's end is passed to `record` before its reply is sent.
    """
    text(0, 1)  # Builds the corpus now, so that the first request does not wait for it.
    urls = {}
    async with AsyncExitStack() as stack:
        for served in fleet.servers:
            runner = Runner(served.name, served.spec, time.time, None, record)
            http = web.AppRunner(
                Routes(runner).application(),
                handler_cancellation=True,
                access_log=None,
                shutdown_timeout=0.01,
                read_bufsize=_READ_BUFFER_BYTES,
            )
            await http.setup()
            stack.push_async_callback(http.cleanup)
            await web.TCPSite(http, fleet.host, served.port, backlog=_BACKLOG).start()
            urls[served.name] = f"http://{fleet.host}:{http.addresses[0][1]}"
        yield urls
