"""A session that has long been at rest is stored as one blob, and is the same session."""

import asyncio

import pytest

from stoker.host.shards import archiving, resting
from tests.host.rig import crash_hosts, noise, reach, simulated, turn
from tests.host.test_history_in_blobs import watched

DUE_BYTES = archiving.DUE_BYTES


@pytest.fixture(autouse=True)
def short_rests(monkeypatch):
    for name in "REST_S", "REST_S_MIN", "RETRY_S":
        monkeypatch.setattr(resting, name, 400.0)
    # Shedding its old events would rewrite the session before it had come to rest.
    monkeypatch.setattr(archiving, "DUE_BYTES", 10**9)


def blobs(c):
    return c.ledgers[0].store.blobs.items


def row_of(c, session):
    return next(s.rows[session.id] for h in c.hosts.values() for s in h.shards.values())


async def scattered(c):
    session, said = await c.user.open("mirror"), [noise(n, 50_000) for n in range(4)]
    for text in said:
        await turn(session, text)
        await asyncio.sleep(60)
    await reach(lambda: c.counters()["sessions_evicted"], within_s=300)
    assert len(blobs(c)) > 8
    return session, said


async def events(session, count):
    stream = session.events(after=0)
    return [(await anext(stream)).value for _ in range(count)]


@simulated(shards=1, hosts=1)
async def test_it_becomes_one_blob_and_keeps_its_date(c):
    session, said = await scattered(c)
    before, breaches = row_of(c, session), await watched(c)
    await reach(lambda: len(blobs(c)) == 1, within_s=700)
    after = row_of(c, session)
    assert (after.since_s, after.updated_at) == (before.since_s, before.updated_at)
    assert after.blob_bytes == sum(map(len, blobs(c).values()))
    await crash_hosts(c)
    assert await turn(session, "more") == "more"
    assert await events(session, 5) == [*said, "more"] and not breaches


@simulated(shards=1, hosts=1)
async def test_one_that_has_shed_its_old_events_keeps_them(c, monkeypatch):
    monkeypatch.setattr(archiving, "DUE_BYTES", DUE_BYTES)
    breaches = await watched(c)
    session, said = await c.user.open("mirror"), [noise(n, 50_000) for n in range(5)]
    for text in said:
        await turn(session, text)
        await asyncio.sleep(60)
    await reach(lambda: c.counters()["sessions_evicted"], within_s=300)
    assert row_of(c, session).old_events
    before = len(blobs(c))
    await reach(lambda: len(blobs(c)) < before, within_s=700)
    await crash_hosts(c)
    assert await turn(session, "more") == "more"
    assert await events(session, 6) == [*said, "more"] and not breaches


@pytest.mark.parametrize("meanwhile", ["a turn", "a crash", "a deletion"])
@simulated(shards=1, hosts=1)
async def test_what_happens_during_the_rewrite_is_kept(c, monkeypatch, meanwhile):
    session, said = await scattered(c)
    store, writing, may_end = c.ledgers[0].store.blobs, asyncio.Event(), asyncio.Event()
    put = store.put

    async def held_put(*arguments, **options):
        await put(*arguments, **options)
        if not writing.is_set():
            writing.set()
            await may_end.wait()

    monkeypatch.setattr(store, "put", held_put)
    await writing.wait()
    if meanwhile == "a deletion":
        deleting = asyncio.create_task(session.delete())
        await asyncio.sleep(1)
        may_end.set()
        await deleting
        return await reach(lambda: not blobs(c), within_s=300)
    if meanwhile == "a turn":
        said.append(await turn(session, "meanwhile"))
    else:
        await crash_hosts(c)
    may_end.set()
    await reach(lambda: len(blobs(c)) == 1, within_s=1500)
    await crash_hosts(c)
    assert await events(session, len(said)) == said


@simulated(shards=1, hosts=1)
async def test_a_session_that_lacks_a_blob_keeps_the_rest(c):
    session, said = await scattered(c)
    whole = dict(blobs(c))
    del blobs(c)[lost := row_of(c, session).spilled[0]]
    await asyncio.sleep(600)
    assert blobs(c).keys() == whole.keys() - {lost}
    blobs(c)[lost] = whole[lost]
    await reach(lambda: len(blobs(c)) == 1, within_s=600)
    assert await events(session, 4) == said
