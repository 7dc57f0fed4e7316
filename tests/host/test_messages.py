"""Message ids, and the tokens that a new stream is shown."""

import asyncio

import pytest

import stoker
from stoker.protocol import requests as rq
from stoker.protocol.deltas import Reasoning, ToolDelta
from tests.host.rig import Parrot, crash_hosts, reach, simulated, turn


@pytest.mark.parametrize("meanwhile", ["nothing", "eviction", "crash", "the end"])
@simulated()
async def test_a_message_id_cannot_be_used_for_another_body(c, meanwhile):
    session = await c.user.open("mirror")
    await session.send({"pay": 1}, id="m")
    if meanwhile == "eviction":
        await reach(lambda: c.counters()["sessions_evicted"], within_s=300)
    elif meanwhile == "crash":
        await crash_hosts(c)
    elif meanwhile == "the end":
        await session.close()
    with pytest.raises(stoker.Conflict, match="another body"):
        await session.send({"pay": 100}, id="m")
    status = await c.hosts["host-0"].ask(rq.Send(session.id, None, "m", b'{ "pay": 1 }'))
    assert status.turns == 2


@simulated()
async def test_of_two_bodies_sent_at_once_under_one_id_one_is_refused(c):
    session = await c.user.open("mirror")
    sends = (session.send(n, id="m") for n in range(2))
    refused = [
        isinstance(r, stoker.Conflict) for r in await asyncio.gather(*sends, return_exceptions=True)
    ]
    assert sum(refused) == 1 and (await session.next_event()).value == refused.index(False)


@simulated()
async def test_reasoning_and_tool_calls_reach_a_client_in_order_and_at_once(c, monkeypatch):
    deltas = [Reasoning("hm", "reasoning"), "so", ToolDelta(0, "c1", "f", "{"), "!"]

    async def streaming(self, completion):
        for delta in deltas:
            completion.on_text(delta)
        await asyncio.sleep(5)
        return await complete(self, completion)

    complete = Parrot.complete
    monkeypatch.setattr(Parrot, "complete", streaming)
    session = await c.user.open("talker")
    await c.hosts["host-0"].ask(rq.ReadEvents(session.id, None, 9, 0, ""))
    await session.send("one")
    await asyncio.sleep(2)
    page = await c.hosts["host-0"].ask(rq.ReadEvents(session.id, None, 9, 0, ""))
    assert [piece.delta for piece in page.live.pieces] == deltas
    assert [piece.offset for piece in page.live.pieces] == [0, 2, 4, 6]


@simulated()
async def test_a_new_stream_is_shown_only_the_tokens_of_steps_under_way(c, monkeypatch):
    complete = Parrot.complete

    async def streaming(self, completion):
        completion.on_text(f"of {len(completion.messages)} messages")
        await asyncio.sleep(5)
        return await complete(self, completion)

    async def tokens(cursor):
        page = await c.hosts["host-0"].ask(rq.ReadEvents(session.id, None, 9, 0, cursor))
        return [piece.text for piece in page.live.pieces], page.live.cursor

    monkeypatch.setattr(Parrot, "complete", streaming)
    session = await c.user.open("talker")
    _, early = await tokens("")
    await turn(session, "one")
    assert (await tokens(""))[0] == []
    await session.send("two")
    await asyncio.sleep(2)
    assert (await tokens(""))[0] == ["of 4 messages"]
    assert (await tokens(early))[0] == ["2:one@1", "of 4 messages"]
