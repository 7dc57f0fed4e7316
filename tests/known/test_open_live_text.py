"""What viewers still miss of live text."""

import asyncio

import stoker
from stoker.host.core import live
from tests.host.test_deposed import id_on
from tests.known.test_sessions import known
from tests.live.rig import Viewer, app, model, simulated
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


@app.agent
async def interrupted() -> str:
    reply = model.ask("w 400")
    await asyncio.sleep(2)
    reply.cancel()
    return (await stoker.partial_reply(reply)).content


@app.agent
async def interrupter() -> None:
    await stoker.receive(bool)
    said = await interrupted()
    await model.ask("x 300")
    stoker.emit(said)


@known("a new owner recovers only the replies that ended well")
@simulated(hosts=3)
async def test_a_resumed_viewer_gets_the_rest_of_a_childs_cancelled_reply(c):
    session = await c.user.open("interrupter", id=id_on(c, "host-0"))
    first = Viewer(session)
    await asyncio.sleep(0.5)
    await session.send(True)
    await asyncio.sleep(1)
    first.task.cancel()
    await asyncio.sleep(3)
    c.kill("host-0")
    await asyncio.sleep(3)
    texts = dict(first.texts)
    async for item in c.user.session(session.id).stream(text_after=session.text_cursor):
        if not isinstance(item, stoker.Provisional):
            break
        texts[item.future] = texts.get(item.future, "")[: item.offset] + item.text
    assert texts["0.1.0"] == item.value
