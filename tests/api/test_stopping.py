"""A server that stops while it has requests."""

import asyncio
import time
from contextlib import suppress

import aiohttp

from tests.api.rig import Meddling, running, wait_for


async def test_a_request_that_ends_just_as_the_servers_patience_does_logs_no_error(caplog):
    ending = asyncio.get_running_loop().create_future()

    async def held(request, ask):
        await ending
        raise asyncio.CancelledError

    def stall():
        """The request's end and the timeout are then both due in one turn of the loop."""
        asyncio.get_running_loop().call_later(0.001, ending.set_result, None)
        time.sleep(0.2)

    async def fetch(http):
        with suppress(aiohttp.ClientError):
            await http.get("/v1/sessions/s")

    async with running() as rig:
        url = await rig.front(host := Meddling(rig.host, held))
        server = rig.tasks[-1]
        async with aiohttp.ClientSession(url) as http:
            fetching = rig.spawn(fetch(http))
            await wait_for(lambda: host.seen)
            server.cancel()
            asyncio.get_running_loop().call_later(0.02, stall)
            await asyncio.wait([server, fetching])
    assert "Unhandled exception" not in caplog.text
