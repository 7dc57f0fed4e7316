"""All the copies of one request to cancel reach the agent once."""

import asyncio
from contextlib import suppress

import pytest

import stoker
from stoker.protocol import requests as rq
from tests.host.rig import crash_hosts, simulated


@pytest.mark.parametrize("between", ["nothing", "restart", "crash", "compaction"])
@simulated(hosts=1)
async def test_a_copy_of_a_cancel_does_not_cancel_again(c, between):
    @c.app.agent
    async def desk() -> None:
        while True:
            with suppress(asyncio.CancelledError):
                await stoker.receive(str)
                break
            asyncio.current_task().uncancel()
            stoker.emit("stopped")
        stoker.restart()

    async def cancel(*ids):
        asks = (c.hosts["host-0"].ask(rq.Cancel(session.id, None, request_id=id)) for id in ids)
        await asyncio.gather(*asks)
        await asyncio.sleep(1)
        return (await session.status()).events

    await crash_hosts(c)
    session = await c.user.open("desk")
    assert await cancel("a", "a") == 1
    if between != "nothing":
        await session.send("restart")
    await asyncio.sleep(600 if between == "compaction" else 1)
    if between in ("crash", "compaction"):
        await crash_hosts(c)
        await session.status()
    assert await cancel("a") == 1
    assert await cancel("b") == 2


@simulated(hosts=1)
async def test_the_client_gives_each_cancel_an_id_of_its_own(c):
    session, ids = await c.user.open("mirror"), []
    ask = c.hosts["host-0"].ask

    async def noting(request):
        ids.extend([request.request_id] if isinstance(request, rq.Cancel) else [])
        return await ask(request)

    c.hosts["host-0"].ask = noting
    for _ in range(2):
        await session.cancel()
    assert len({*ids} - {""}) == 2
