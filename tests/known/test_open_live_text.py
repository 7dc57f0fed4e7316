"""What viewers still miss of live text."""

import asyncio

from stoker.host.core import live
from tests.known.test_sessions import known
from tests.live.rig import Viewer, simulated


@known("no engine shows the start of a request that was not streamed")
@simulated(hosts=1)
async def test_a_busy_cells_first_viewer_sees_a_reply_as_it_is_made(c, monkeypatch):
    monkeypatch.setattr(live, "FEW_STEPS", 0)
    session = await c.user.open("team", {"counts": [[400]]})
    await session.send(True)
    await asyncio.sleep(10)
    viewer = Viewer(session)
    await asyncio.sleep(2)
    assert viewer.texts
