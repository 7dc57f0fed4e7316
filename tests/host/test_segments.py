"""A long conversation wakes without its old events, and every one of them can still be read."""

import asyncio

import pytest

import stoker
from stoker.host.shards import archiving, manager
from stoker.host.storage import history as histories
from stoker.host.storage.history import History, Seal
from stoker.host.storage.records import Dropped, EventEmitted, Opened, Posted, Row
from stoker.protocol import stored as formats
from tests.host.rig import blobs, crash_hosts, noise, reach, simulated, stored, turn
from tests.host.test_shipping import deploy

SIZE, TURNS = 2000, 60


def release():
    app = stoker.App("rig")
    model = app.model("model")

    @app.agent
    async def main(keeps: bool = False, chat: stoker.Chat | None = None) -> None:
        chat, text = chat or model.chat(), await stoker.receive(str)
        if text == "ask":
            await stoker.ask_user("well?")
        elif keeps:
            chat.add(noise(text, SIZE))
        stoker.emit(text if keeps else noise(text, SIZE))
        stoker.restart(keeps, chat)

    @app.agent
    async def endless() -> None:
        while True:
            stoker.emit(noise(await stoker.receive(str), SIZE))

    return app


@pytest.fixture(autouse=True)
def eager(monkeypatch):
    """Compact often, and shed a few events at a time."""
    monkeypatch.setattr(manager, "COMPACT_EVERY_S", 0.5)
    monkeypatch.setattr(manager, "EVICT_AFTER_S", 0.5)
    for name, value in {"DUE_BYTES": 6000, "WORTH_BYTES": 1, "RECENT_BYTES": 1}.items():
        monkeypatch.setattr(archiving, name, value)
    monkeypatch.setattr(archiving, "SEGMENTS_MAX", 3)


def row_in(c):
    ((_, value),) = stored(c, b"row/")
    return formats.decode(value, Row)


async def long_conversation(c, agent="main", **args):
    await deploy(c, release())
    session = await c.user.open(agent, args)
    for n in range(TURNS):
        await session.send(f"m{n}", id=f"m{n}")
        await session.next_event()
        await asyncio.sleep(1.5)
        if n == TURNS // 2:
            await crash_hosts(c)
    await asyncio.sleep(5)
    return session


@pytest.mark.parametrize("agent", ["main", "endless"])
@simulated()
async def test_old_events_ids_and_timelines_outlast_their_sealing(c, agent):
    session = await long_conversation(c, agent)
    row = row_in(c)
    assert row.stored_bytes < 15 * SIZE and 1 < len(row.old_events) <= 4 and row.old_traces
    reader = c.user.session(session.id)
    for n in range(TURNS):
        assert (await reader.next_event()).value == noise(f"m{n}", SIZE)
    await session.send("m3", id="m3")
    with pytest.raises(stoker.Conflict, match="already used for another body"):
        await session.send("other", id="m3")
    assert await turn(session, "new") == noise("new", SIZE)
    assert "emit" in {each.kind for each in (await session.timeline(3)).turn.futures}

    await session.drop_events(20)
    (later := c.user.session(session.id)).cursor = 20
    assert (await later.next_event()).value == noise("m20", SIZE)
    await session.drop_events(TURNS)
    await reach(lambda: not row_in(c).old_events)
    await session.delete()
    await reach(lambda: not blobs(c), 600)


@simulated()
async def test_small_chunks_are_merged_without_rewriting_the_chat(c, monkeypatch):
    monkeypatch.setattr(archiving, "TAILS_MAX", 5)
    monkeypatch.setattr(archiving, "DUE_BYTES", 1e9)
    session = await long_conversation(c, keeps=True)
    row = row_in(c)
    assert len(row.tails) <= 5 and row.blob_bytes == sum(map(len, blobs(c).values()))
    assert [it.message["content"] for it in await session.chats()] == [
        noise(f"m{n}", SIZE) for n in range(TURNS)
    ]


@pytest.mark.parametrize("through", [0, 3, 10, 15, 25])
def test_later_records_add_up_to_the_same_after_a_seal(through, monkeypatch):
    monkeypatch.setattr(histories, "MESSAGE_IDS_KEPT", 12)
    monkeypatch.setattr(histories, "SEALED_RUN_BYTES", 1)
    plain, sealed = (History.begin(Opened("s~1", "t", "a", b"{}", "1", 6, 0.0)) for _ in "ab")
    for n in range(25):
        for each in plain, sealed:
            each.apply(Posted(f"m{n}", b"%d" % n))
            each.apply(EventEmitted("0", n, 0, n, b"%d" % n))
        if n == 17:
            sealed.seal(Seal(10))
    for each in plain, sealed:
        each.apply(Dropped(through))
    ids = [f"m{n}" for n in range(26)]
    assert [*map(plain.find_id, ids)] == [*map(sealed.find_id, ids)]
    assert (plain.size, plain.event_count) == (sealed.size, sealed.event_count)
    assert sealed.events == plain.events[max(10 - through, 0) :]
