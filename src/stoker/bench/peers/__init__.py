"""Other people's routers in front of the same stand-ins, driven by plain asyncio."""

from collections.abc import AsyncIterator, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from pathlib import Path

import aiohttp

from stoker.bench.kit import Kit
from stoker.bench.peers.driver import Driver
from stoker.bench.peers.gateway import Gateway
from stoker.bench.peers.peer import Peer
from stoker.bench.peers.routers import SGLang, Smg, VllmProgram, VllmSticky
from stoker.bench.planning.scenario import Scenario
from stoker.bench.users.load import SystemUnderTest

_PEERS: dict[str, type[Peer]] = {
    "sglang": SGLang,
    "smg": Smg,
    "vllm-sticky": VllmSticky,
    "vllm-program": VllmProgram,
    "gateway": Gateway,
}
NAMES = tuple(_PEERS)


def routing(
    name: str, scenario: Scenario, speed: float, urls: Sequence[str], folder: Path
) -> AbstractAsyncContextManager[str]:
    """Run the peer in front of these model servers, and give its URLs, with spaces between."""
    return _PEERS[name](scenario, speed).routing(urls, folder)


@asynccontextmanager
async def peer_service(
    name: str, url: str, scenario: Scenario, kit: Kit
) -> AsyncIterator[SystemUnderTest]:
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        timeout=aiohttp.ClientTimeout(),
        cookie_jar=aiohttp.DummyCookieJar(),
        headers={"Content-Type": "application/json"},
    ) as http:
        yield Driver(_PEERS[name](scenario, kit.setup.speed), http, url.split(), kit)
