"""Format 1's long histories and records in pieces open whole, and its rows age from the upgrade.

Release 0.3.0 wrote `long-1.json` with `fill`, and with small pieces to keep it short.
"""

import asyncio
import json
from unittest.mock import patch

import pytest

import stoker
from stoker import sim
from stoker.cluster.data import backup
from stoker.cluster.data.shape import SHAPE_KEY, Shape
from stoker.config import ClusterConfig
from stoker.control.global_controller import TERM_KEY
from stoker.host.shards.expiry import seems_idle
from stoker.host.storage.records import Head, Piece, Row
from stoker.ledger.interface import Put
from stoker.protocol import stored
from tests.formats.app import app
from tests.formats.record import RELEASED
from tests.formats.test_old_ledgers import FOLDER, RECORDED_BY_S, cluster, restarted
from tests.host.rig import reach, turn

TEXTS = [f"{n} " + "a long message " * 10_000 for n in range(4)]


async def fill(client):
    talker = await client.open("talker", id="long")
    await (await client.open("patient", {"seconds": 0}, id="done")).result()
    for text, pause_s in zip(TEXTS, (0, 100, 100, 0), strict=True):
        await turn(talker, text)
        await asyncio.sleep(pause_s)


async def finish_talk(client):
    talker = client.session("long")
    await talker.send("more")
    await talker.send("bye")
    said = enumerate([*TEXTS, "more"], 1)
    expected = [[0, n + 1, f"{2 * n}:{text[:20]}"] for n, text in said]
    assert [event.value async for event in talker.events()] == expected


async def talk_on():
    async with restarted("long-1.json", app) as client:
        await finish_talk(client)


async def expire():
    """The rows are dated over 200 s ago, and are kept for 200 s more."""

    def brief(served, seed):
        c = cluster(served, seed)
        c.config.retention_s = c.config.idle_expiry_s = 200
        return c

    async def gone():
        return "done" not in [status.id for status in await client.list()]

    with patch("tests.formats.test_old_ledgers.cluster", brief):
        async with restarted("long-1.json", app) as client:
            await asyncio.sleep(190)
            states = {status.id: status.state for status in await client.list()}
            assert states == {"done": "done", "long": "waiting"}
            await reach(gone, within_s=100)
            with pytest.raises(stoker.NotFound):
                await client.session("done").status()


@pytest.mark.parametrize("story", [talk_on, expire])
def test_what_format_1_stored(story):
    sim.run(story())


def test_a_global_controller_is_elected_over_the_term_that_format_1_stored():
    async def story():
        await asyncio.sleep(RECORDED_BY_S)
        c = cluster(app, seed=2)
        for key, value in json.loads((FOLDER / "long-1.json").read_text()).items():
            c.ledgers[0].store.apply([], [Put(key.encode(), bytes.fromhex(value))])
        before = c.ledgers[0].store.items[TERM_KEY]
        async with c:
            await reach(lambda: c.ledgers[0].store.items[TERM_KEY] != before)

    sim.run(story())


def test_values_that_have_not_changed_are_stored_as_before():
    """An older supervisor reads them while the ledger's members are upgraded one at a time."""
    assert stored.encode(7) == b"\x01\x07"
    assert stored.encode(Head(1, "a", 1))[0] == stored.FORMAT


def test_each_released_format_has_been_recorded():
    """Only the newest may be unreleased. It can still change, so it is recorded last."""
    assert stored.FORMAT - RELEASED in (0, 1)
    for kind in "ledger", "gateway", "snapshots":
        assert (FOLDER / f"{kind}-{RELEASED}.json").exists(), "run tests/formats/record.py"


@pytest.mark.parametrize("holds_unread", [False, True])
def test_a_row_of_format_3_with_an_unread_message_is_not_idle(holds_unread):
    fields = ["t", "a", "1", "waiting", 0, 0, 1, 0, 0, None, 1, [[1, 1]], 0, 0, 0, "", holds_unread]
    row = stored.decode(stored.encode(fields), Row)
    assert seems_idle(row, 1e9, ClusterConfig(app="")) is not holds_unread


def test_a_restore_with_more_shards_keeps_a_record_in_pieces(tmp_path):
    """Joined, a large record would not fit a transaction."""

    def cut_pieces(c):
        log = (value for key, value in c.ledgers[0].store.items.items() if key.startswith(b"log/"))
        return sum(not stored.decode(value, Piece).last for value in log)

    async def main():
        await asyncio.sleep(RECORDED_BY_S)
        old, new = cluster(app, seed=2), cluster(app, seed=3, shards=8)
        items = json.loads((FOLDER / "long-1.json").read_text()).items()
        old.ledgers[0].store.apply([], [Put(k.encode(), bytes.fromhex(v)) for k, v in items])
        old.ledgers[0].store.apply([], [Put(SHAPE_KEY, stored.encode(Shape(2, 1, 0)))])
        await backup.back_up([old.ledgers[0].store], 2, tmp_path / "backup")
        await backup.restore([new.ledgers[0].store], new.config, tmp_path / "backup")
        assert cut_pieces(new) == cut_pieces(old) > 0
        async with new, asyncio.timeout(600):
            await finish_talk(new.client())

    sim.run(main())
