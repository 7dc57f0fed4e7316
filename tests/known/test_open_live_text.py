"""What viewers still miss of live text."""

import asyncio

from tests.known.test_sessions import known
from tests.live.rig import Viewer, go_unwatched, simulated


@known("no engine shows the start of a request that was not streamed")
@simulated(hosts=1)
async def test_a_tenants_first_viewer_after_ten_minutes_sees_a_reply_as_it_is_made(c):
    await go_unwatched(c)
    session = await c.user.open("team", {"counts": [[400]]})
    await session.send(True)
    await asyncio.sleep(10)
    viewer = Viewer(session)
    await asyncio.sleep(2)
    assert viewer.texts


@known("a tool is told at its start whether to keep what it shows")
@simulated(hosts=1)
async def test_a_tenants_first_viewer_sees_a_running_tools_output(c):
    session = await c.user.open("builder", {"lines": 100})
    await session.send(True)
    await asyncio.sleep(1)
    await (viewer := Viewer(session)).task
    assert viewer.texts
