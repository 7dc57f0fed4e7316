"""A viewer gets each reply once, whichever owners its session has had since it last asked."""

import asyncio

import pytest

import stoker
from stoker.sim.ledger import LEDGER
from tests.host.test_deposed import id_on
from tests.live.rig import Viewer, app, model, simulated
from tests.live.test_long_silences import _has_a_session
from tests.live.test_viewers import client_at, compact


@simulated(hosts=2)
async def test_a_shard_that_returns_to_its_host_repeats_no_reply(c):
    """The first owner still has the reply. The viewer got its end from the second."""
    session = await c.user.open("slow_team", {"counts": [[60]]}, id=id_on(c, "host-0"))
    viewer = Viewer(client_at(c, "host-1").session(session.id))
    await asyncio.sleep(0.5)
    await session.send(True)
    await asyncio.sleep(2)
    with c.network.cut(["host-0"], ["host-1"]):
        await asyncio.sleep(1.3)
        with c.network.cut(["host-0"], [LEDGER]):
            await asyncio.sleep(5)
    await asyncio.sleep(5)
    with c.network.cut(["host-1"], [LEDGER]):
        await asyncio.sleep(5)
    assert _has_a_session(c.hosts["host-0"])
    await viewer.has_every_word_once()


@app.agent
async def interrupted(stays_s: int) -> str:
    with stoker.label("cut short"):
        reply = model.ask("w 400")
    await asyncio.sleep(2)
    reply.cancel()
    await asyncio.sleep(stays_s)
    return (await stoker.partial_reply(reply)).content


@app.agent
async def interrupter(stays_s: int) -> None:
    await stoker.receive(bool)
    said = await interrupted(stays_s)
    await model.ask("x 300")
    stoker.emit(said)


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("stays_s", [0, 20], ids=["its agent has ended", "it lives"])
@simulated(hosts=3)
async def test_a_resumed_viewer_gets_the_rest_of_a_cancelled_reply(c, stays_s, is_compacted):
    session = await c.user.open("interrupter", {"stays_s": stays_s}, id=id_on(c, "host-0"))
    first = Viewer(session)
    await asyncio.sleep(0.5)
    await session.send(True)
    await asyncio.sleep(1)
    first.task.cancel()
    await asyncio.sleep(3)
    if is_compacted:
        await compact(c)
    c.kill("host-0")
    await asyncio.sleep(3)
    text = first.texts["0.1.0"]
    async for item in c.user.session(session.id).stream(text_after=session.text_cursor):
        if not isinstance(item, stoker.Provisional):
            break
        if item.future == "0.1.0":
            assert (item.offset, item.label) == (len(text), "cut short")
            text += item.text
    assert text == item.value
