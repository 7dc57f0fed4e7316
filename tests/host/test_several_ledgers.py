"""The loss of one ledger, for all nodes or for one, leaves the other ledgers' sessions alone."""

import asyncio
from contextlib import contextmanager
from random import Random

import pytest

from stoker.config import LedgerConfig
from stoker.limits import LEASE_WAIT_S
from stoker.protocol.sharding import shard_of
from stoker.sandbox.inline import InlineRunner
from stoker.sim.ledger import LEDGER
from tests.host.rig import reach, simulated, turn

TWO = [LedgerConfig(members=[])] * 2
EVERY_MEMBER = [0, 1, 2]


async def counters(c):
    """Sessions with an object each, by the position of their ledger."""
    sessions = [await c.user.open("counter", id=f"s{n}") for n in range(16)]
    await asyncio.gather(*(turn(session, 1) for session in sessions))
    return [[s for s in sessions if shard_of(s.id, c.config.shards) % 2 == n] for n in (0, 1)]


async def totals(sessions, within_s):
    async with asyncio.timeout(within_s):
        return set(await asyncio.gather(*(turn(session, 1) for session in sessions)))


@contextmanager
def cut_from_one(c, name, position):
    ledger = c.ledgers[position]
    call = ledger.call

    def rename(caller, *arguments, **options):
        return call("stranded" if caller == name else caller, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch, c.network.cut(["stranded"], [LEDGER]):
        patch.setattr(ledger, "call", rename)
        yield


@pytest.mark.parametrize("lost", [0, 1])
@simulated(ledgers=TWO)
async def test_sessions_on_one_ledger_outlive_the_other(c, lost):
    sessions = await counters(c)
    with c.ledgers[lost].without(EVERY_MEMBER):
        await asyncio.sleep(5)
        assert await totals(sessions[1 - lost], 2) == {2}
        assert all(host.ready for host in c.hosts.values())
        assert not any(host.stats().ledger_reachable for host in c.hosts.values())
    assert await totals(sessions[lost], 10) == {2}
    assert await totals(sessions[1 - lost], 10) == {3}


@pytest.mark.parametrize("lost", [0, 1])
@pytest.mark.parametrize("victim", ["host-0", "host-1", "instances-0"])
@simulated(ledgers=TWO)
async def test_a_node_that_dies_meanwhile_is_replaced(c, lost, victim):
    sessions = await counters(c)
    with c.ledgers[lost].without(EVERY_MEMBER):
        await asyncio.sleep(5)
        c.kill(victim)
        assert await totals(sessions[1 - lost], 10) == {2}
    assert await totals(sessions[lost], 12) == {2}


@pytest.mark.parametrize("position", [0, 1])
@pytest.mark.parametrize("name", ["host-0", "host-1", "instances-0"])
@simulated(ledgers=TWO)
async def test_a_node_that_alone_misses_a_ledger_holds_no_session_up(c, name, position):
    first, second = await counters(c)
    with cut_from_one(c, name, position):
        assert await totals(first + second, 10) == {2}
        await asyncio.sleep(10)
        moves = sum(host.stats().counters.get("shards_given", 0) for host in c.hosts.values())
        await asyncio.sleep(30)
        assert await totals(first + second, 3) == {3}
        assert moves == sum(h.stats().counters.get("shards_given", 0) for h in c.hosts.values())
    await reach(lambda: len({host.stats().shards for host in c.hosts.values()}) == 1)


@pytest.mark.parametrize("position", [0, 1])
@simulated(ledgers=TWO)
async def test_methods_stop_before_a_missed_ledger_can_move_them(c, position, monkeypatch):
    stopped, stop = set(), InlineRunner.stop
    monkeypatch.setattr(InlineRunner, "stop", lambda it, job: stopped.add(job) or stop(it, job))
    sessions = [await c.user.open("counter", {"seconds": 60}) for _ in range(16)]
    await asyncio.gather(*(session.send(1) for session in sessions))
    await asyncio.sleep(2)
    with cut_from_one(c, "instances-0", position), cut_from_one(c, "instances-1", position):
        assert not stopped
        await asyncio.sleep(LEASE_WAIT_S)
        assert len({job.run.session for job in stopped}) == len(sessions)


@pytest.mark.parametrize("seed", range(4))
@simulated(ledgers=TWO, hosts=3)
async def test_no_sum_is_wrong_while_ledgers_come_and_go(c, seed):
    rng, sessions = Random(seed), [s for some in await counters(c) for s in some]

    async def count(session):
        for total in range(2, 22):
            assert await turn(session, 1) == total
            await asyncio.sleep(rng.uniform(0, 6))

    counting = asyncio.gather(*map(count, sessions))
    while not counting.done():
        position, name = rng.randrange(2), rng.choice(["", *sorted(c.running)])
        lost = c.ledgers[position].without(EVERY_MEMBER)
        with cut_from_one(c, name, position) if name else lost:
            await asyncio.sleep(rng.uniform(0.5, 8))
        await asyncio.sleep(rng.uniform(0, 3))
    await counting
