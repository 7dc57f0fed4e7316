"""What viewers still miss of live text."""

import asyncio

import pytest

import stoker
from stoker.host.core import live
from tests.host.test_deposed import id_on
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


async def resume_after_a_takeover(c, counts, away_s):
    """What a viewer gets that leaves as the turn begins, and returns once the host has changed."""
    session = await c.user.open("team", {"counts": counts}, id=id_on(c, "host-0"))
    first = Viewer(session)
    await asyncio.sleep(0.5)
    await session.send(True)
    await asyncio.sleep(0.5)
    first.task.cancel()
    await asyncio.sleep(away_s)
    c.kill("host-0")
    await asyncio.sleep(3)
    pieces = []
    async for item in c.user.session(session.id).stream(text_after=session.text_cursor):
        if not isinstance(item, stoker.Provisional):
            break
        pieces.append(item)
    return pieces


@known("a recovered reply takes its label from its agent, which has ended")
@simulated(hosts=3)
async def test_a_reply_that_is_recovered_after_a_takeover_has_its_label(c):
    pieces = await resume_after_a_takeover(c, [[20], [200]], away_s=2)
    if not (labels := {it.label for it in pieces if it.future == "0.1.0"}):
        pytest.fail("the reply was not recovered")
    assert labels == {"m0"}


@known("an agent that ended over 10 s before the takeover has taken its replies with it")
@simulated(hosts=3)
async def test_a_resumed_viewer_gets_the_replies_of_agents_that_ended_before_a_takeover(c):
    pieces = await resume_after_a_takeover(c, [[20, 20], [40] * 12], away_s=18)
    if not any(it.future == "0.2.1" for it in pieces):
        pytest.fail("not even the working agent's replies were recovered")
    assert any(it.future == "0.1.1" for it in pieces)
