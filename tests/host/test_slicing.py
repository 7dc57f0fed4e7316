"""Long histories are packed and unpacked in slices, and come back the same."""

import asyncio
from copy import deepcopy
from random import Random

import pytest

from stoker.host.storage import chunks, packing, slicing
from stoker.host.storage.history import History
from stoker.host.storage.records import (
    Delivered,
    EventEmitted,
    Finished,
    Opened,
    Posted,
    Restarted,
    Row,
    Suspected,
    Suspicion,
)
from stoker.protocol.outcomes import Entry, OutcomeStatus, Timing
from tests.host.rig import crash_hosts, noise, reach, simulated, stored, turn

OPENED = Opened("s~1", "t", "agent", b"{}", "1", 1, 0.0)


def random_records(rng, count):
    for n in range(count):
        agent, value = f"0.{rng.randrange(5)}", rng.randbytes(rng.choice((0, 9, 300, 3000)))
        match rng.randrange(40):
            case 0:
                yield Entry("0", rng.randrange(5), n, OutcomeStatus.OK, value, n)  # a child ends
            case 1:
                yield Restarted(agent, value, n, n)
            case kind if kind < 8:
                yield Posted(f"m{rng.random()}", value)
                yield from [Delivered("0", n, n, n)] * (kind % 2)
            case kind if kind < 16:
                yield EventEmitted(agent, n, n, n, value)
            case _:
                yield Entry(
                    agent, n, n, OutcomeStatus.OK, value, n, Timing(), rng.choice((None, value))
                )


def run(work):
    """Its result, and how many times it yielded."""
    for count in range(1 << 30):
        try:
            next(work)
        except StopIteration as end:
            return end.value, count


def load(*packed):
    made = [[part for _, parts in work for part in parts] for work in packed]
    blobs = {part.hex(): part for parts in made for part in parts}
    base, *tails = (tuple(part.hex() for part in parts) for parts in made)
    row = Row("t", "a", "1", "waiting", 0, 0, 1, 0, 0, None, 1, (), 0, base=base, tails=tails)
    return run(chunks.unpacking(0, "s", row, [], blobs))


@pytest.mark.parametrize("ends", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_a_history_that_changes_while_it_is_packed_comes_back_whole(monkeypatch, seed, ends):
    monkeypatch.setattr(packing, "SLICE_BYTES", 2000)
    monkeypatch.setattr("stoker.host.storage.history.LONG_JOURNAL", 20 * seed)
    rng = Random(seed)
    history, _ = run(chunks.applying([OPENED, *random_records(rng, 600)], None, {}))
    later = [*random_records(rng, 40), *[Finished("done", b"1", 9.0)] * ends]
    stored_later, work, whole = deepcopy(later), chunks.pack(history), []
    for step in work:
        whole.append(step)
        if later:
            history.apply(later.pop(0))
    assert not later and max(size for size, _ in whole) <= 2000
    loaded, slices = load(whole, chunks.pack(stored_later))
    assert loaded == history and slices > 40


def test_a_packed_history_has_the_suspects_that_it_had_when_packing_began(monkeypatch):
    monkeypatch.setattr(packing, "SLICE_BYTES", 10)
    history = History.begin(OPENED)
    history.apply(Suspected("0", 0, 1, Suspicion()))
    before, parts = deepcopy(history), slicing.encode(history)
    history.apply(Suspected("0", 1, 1, Suspicion()))
    assert packing.decode(b"".join(parts), History).suspects == before.suspects


@pytest.mark.parametrize("count", [0, 15, 16, 70_000])
def test_slices_of_any_length_join_into_one_plain_value(monkeypatch, count):
    monkeypatch.setattr(packing, "SLICE_BYTES", 100)
    history = History.begin(OPENED)
    history.apply(EventEmitted("0", 0, 0, 0.0, b"1"))
    history.inbox = [b""] * count
    parts = [part for _, made in chunks.pack(history) for part in made]
    data, _ = run(packing.expanding(parts))
    assert packing.decode(data, History) == history


@simulated(shards=1, retention_s=600)
async def test_sessions_work_on_while_they_are_folded_loaded_and_expired(c, monkeypatch):
    """With slices so small that every one of these takes seconds."""
    for name, value in {
        "storage.packing.SLICE_BYTES": 500,
        "storage.chunks.APPLY_RECORDS": 2,
        "shards.compaction.RUN_RECORDS": 2,
        "shards.compaction.BATCH_BYTES": 1000,
        "storage.chunks.PART_BYTES": 5000,
        "shards.compaction.CHUNKS_MAX": 2,
        "shards.manager.SLICE_BYTES": 400,
        "shards.manager.SLICE_ROWS": 1,
        "shards.manager.DELETES_AT_ONCE": 2,
        "shards.manager.COMPACT_EVERY_S": 2.0,
        "shards.manager.EVICT_AFTER_S": 1.0,
        "shards.recovery.SLICE_BYTES": 500,
    }.items():
        monkeypatch.setattr(f"stoker.host.{name}", value)
    sessions, rng = [await c.user.open("mirror", {}) for _ in range(3)], Random(0)
    messages = [noise(n, 1500) for n in range(60)]
    for n, message in enumerate(messages):
        for session in sessions:
            assert await turn(session, message) == message
        await asyncio.sleep(rng.choice((0.1, 0.5, 8)))
        if n % 15 == 14:
            await crash_hosts(c)
    for session in sessions:
        await session.close()
        assert [event.value async for event in c.user.session(session.id).events()] == messages
    assert c.counters()["sessions_loaded"]
    await reach(lambda: not stored(c), within_s=700)
