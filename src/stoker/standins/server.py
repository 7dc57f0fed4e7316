"""Many stand-in model servers in one process, each on its own port."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager, closing
from functools import partial

from msgspec import Struct

from stoker.standins.http import ServerConnection
from stoker.standins.pacing import OnMade
from stoker.standins.routes import Routes
from stoker.standins.runner import CoreDriver
from stoker.standins.sharing import RemoteTier
from stoker.standins.spec import ModelSpec, Record
from stoker.standins.text import written

_BACKLOG = 1024


class Served(Struct, forbid_unknown_fields=True):
    name: str
    port: int = 0
    spec: ModelSpec = ModelSpec()


class FleetSpec(Struct, forbid_unknown_fields=True):
    servers: list[Served]
    host: str = "127.0.0.1"
    tier: str | None = None
    """The address of a host tier that they share with others. See `sharing`."""


@asynccontextmanager
async def serving(
    fleet: FleetSpec, record: Callable[[Record], None] | None = None, on_made: OnMade | None = None
) -> AsyncIterator[dict[str, str]]:
    """Serve for the length of the block. Gives each server's base URL, by name.

    A request's end is passed to `record` before its reply is sent.
    """
    for served in fleet.servers:  # Builds the corpus now, so that no request waits for it.
        written(0, 1, 1, served.spec.source_text)
    loop, urls, connections = asyncio.get_running_loop(), {}, set[ServerConnection]()
    with ExitStack() as stack:
        shared = stack.enter_context(closing(RemoteTier(fleet.tier))) if fleet.tier else None
        stack.callback(_hang_up, connections)
        for served in fleet.servers:
            runner = CoreDriver(served.name, served.spec, time.time, None, record, shared)
            routes = Routes(runner, on_made)
            accept = partial(ServerConnection, routes.handle, connections)
            server = await loop.create_server(accept, fleet.host, served.port, backlog=_BACKLOG)
            stack.callback(server.close)
            urls[served.name] = f"http://{fleet.host}:{server.sockets[0].getsockname()[1]}"
        yield urls


def _hang_up(connections: set[ServerConnection]) -> None:
    for connection in list(connections):
        connection.transport.abort()
