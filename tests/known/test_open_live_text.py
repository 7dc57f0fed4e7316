"""What viewers still miss of live text."""

import asyncio

from stoker.host.core import live
from stoker.host.storage import history
from tests.known.test_sessions import known
from tests.live.rig import Viewer, simulated
from tests.live.test_viewers import compact, resume_after_a_takeover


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


@known("a session that rests keeps no replies of the agents that have ended")
@simulated(hosts=3)
async def test_a_resumed_viewer_gets_the_replies_of_a_turn_that_was_compacted_at_rest(c):
    pieces = await resume_after_a_takeover(c, [[20, 20]], 5, compact)
    assert any(it.future == "0.1.1" for it in pieces)


@known("a reply that would need a blob of its own is not kept past its agent's end")
@simulated(hosts=3)
async def test_a_resumed_viewer_gets_an_ended_agents_long_reply(c, monkeypatch):
    monkeypatch.setattr(history, "_LAST_REPLY_BYTES_MAX", 100)
    pieces = await resume_after_a_takeover(c, [[20, 20], [40] * 12], 5, compact)
    assert any(it.future == "0.1.1" for it in pieces)
