"""Each committed step is counted once, whatever happens to its host, its log or its session."""

import asyncio
from collections import Counter
from datetime import date, timedelta
from random import Random

import pytest

import stoker
from stoker import sim
from stoker.host.operations.direct_bills import DirectBiller
from stoker.host.operations.totals import Adder, read_totals
from stoker.host.storage.bills import BILLS, UsageCounts, bill_key
from stoker.ledger.interface import LedgerUnavailable, Range
from stoker.ledger.memory import MemoryLedger
from stoker.protocol.outcomes import Timing
from tests.host.rig import crash_hosts, simulated, stored, turn

TODAY = date(2027, 1, 15)
"""In every simulation."""
FAULTS = [("kill", "host"), ("pause", "host"), ("isolate", "host"), ("kill", "ledger-leader")]


async def steps(c, **period):
    await asyncio.sleep(10)
    return {(row.tenant, row.pool): row.steps for row in (await c.user.usage(**period)).rows}


@pytest.mark.parametrize("seed", range(4))
@simulated(hosts=3)
async def test_steps_are_counted_once_through_faults_restarts_and_deletions(c, seed):
    rng, turns, user = Random(seed), Counter(), c.client(timeout_s=None)

    async def talk(number):
        for _ in range(8):
            tenant = rng.choice("abc")
            args = {"shed": rng.random() < 0.5}
            session = await user.open("talker", args, id=f"s{number}", tenant=tenant)
            for _ in range(rng.randint(1, 5)):
                await asyncio.sleep(rng.choice([0, 0, 1, 30]))
                await turn(session, "hi")
                turns[tenant] += 1
            await session.delete()

    talking = asyncio.gather(*map(talk, range(8)))
    while not talking.done():
        await asyncio.sleep(rng.uniform(0, 12))
        host = rng.choice(sorted(c.hosts))
        if rng.random() < 0.2:
            await user.drain(host)
            await asyncio.sleep(3)
            await user.drain(host, undo=True)
        else:
            await c.fault(*rng.choice(FAULTS), [host], rng.uniform(0.5, 4))
    await talking
    assert await steps(c) == {(t, pool): turns[t] for t in turns for pool in ("model", "sandbox")}
    rows = [row for row in (await user.usage()).rows if row.pool == "model"]
    assert {row.tenant: row.output_tokens / 5 for row in rows} == turns
    assert c.counters()["takeovers"] > 10 and c.counters()["folds"] and not stored(c, BILLS)


@simulated()
async def test_a_step_that_its_host_had_no_time_to_bill_is_counted_by_the_next(c):
    for label in "abc":
        await (await c.user.open("once", {"label": label, "seconds": 2.5})).result()
        await crash_hosts(c)
    assert await steps(c) == {("default", "sandbox"): 3}
    assert (await c.user.usage()).rows[0].seconds == pytest.approx(7.5, abs=0.01)


@simulated()
async def test_a_budget_refuses_new_sessions_and_lets_open_ones_go_on(c):
    await c.user.set_tenant("a", tokens_per_day=10)
    session = await c.user.open("talker", id="first", tenant="a")
    await turn(session, "hi")
    await asyncio.sleep(10)
    for _ in range(2):
        with pytest.raises(
            stoker.OverBudget, match=r"has used \d+ tokens of its budget of 10 a day"
        ):
            await c.user.open("talker", tenant="a")
        await crash_hosts(c)
    await c.user.open("talker", id="first", tenant="a")
    await turn(session, "again")
    await c.user.open("talker", tenant="b")
    await c.user.set_tenant("a", tokens_per_day=None, tokens_per_month=1000)
    await asyncio.sleep(1)
    await c.user.open("talker", tenant="a")
    assert await steps(c, tenant="b") == await steps(c, until=TODAY - timedelta(1)) == {}


class Unreliable(MemoryLedger):
    """A transaction may time out, and land then, later or never."""

    def __init__(self, rng):
        super().__init__()
        self.rng, self.late = rng, []

    async def txn(self, guards, writes, reads=()):
        await asyncio.sleep(self.rng.random())
        if self.late and self.rng.random() < 0.5:
            await super().txn(*self.late.pop(self.rng.randrange(len(self.late))))
        if (fate := self.rng.random()) < 0.2:
            self.late.append((guards, writes))
        elif (done := await super().txn(guards, writes, reads)) and fate > 0.4:
            return done
        raise LedgerUnavailable("timed out")

    async def read(self, ranges):
        await asyncio.sleep(self.rng.random())
        return await super().read(ranges)


@pytest.mark.parametrize("seed", range(5))
def test_rival_hosts_and_late_transactions_add_each_bill_once(seed):
    rng, expected = Random(seed), Counter()
    ledger, days = Unreliable(rng), [date(2026, 12, 31), date(2027, 1, 1)]

    def use(tally):
        for _ in range(rng.choice([1, 5, 150])):
            tally.count(tenant := f"t{rng.randrange(300)}", "pool", Timing(output_tokens=7))
            expected[tenant] += 7
        return tally

    async def keep_trying(work, before=lambda: None, times=60):
        for _ in range(times):
            before()
            await asyncio.gather(work(), return_exceptions=True)

    async def play():
        ledger.items.update({bill_key(n, 1): use(UsageCounts()).take() for n in range(250)})
        direct = DirectBiller(ledger, "host", "host.1", unbilled := UsageCounts())
        adders = [Adder(ledger, 0, lambda: rng.choice(days)) for _ in range(3)]
        await asyncio.gather(
            keep_trying(direct.flush, lambda: use(unbilled), 30),
            *(keep_trying(each.add_up) for each in adders),
        )
        await keep_trying(direct.flush)
        await keep_trying(adders[0].add_up)
        return await read_totals(ledger, None, *days, by_day=True)

    found = Counter()
    for row in sim.run(play()):
        found[row.tenant] += row.output_tokens
    assert found == expected and not ledger.scan(Range.prefix(BILLS))


@simulated(cells=2, shards=8)
async def test_usage_budgets_and_servers_span_cells(c):
    first, last = (
        stoker.AsyncClient(c.sessions()[at], rng=Random(0), timeout_s=9) for at in (0, -1)
    )
    for n in range(12):
        await turn(await first.open("talker", id=f"s{n}", tenant="a"), "hi")
    assert await steps(c) == {("a", "model"): 12, ("a", "sandbox"): 12}
    assert all(each.store.scan(Range.prefix(b"used/")) for each in c.ledgers)
    row = (await last.usage()).rows[0]
    await first.set_tenant("a", tokens_per_month=row.prompt_tokens + row.output_tokens)
    with pytest.raises(stoker.OverBudget):
        await last.open("talker", tenant="a")
    await first.add_server("gpu", "model", "http://one")
    await asyncio.sleep(5)
    assert [it.state for it in (await last.remove_server("gpu")).instances] == ["up"]
    await asyncio.sleep(10)
    assert not await last.servers()
    with c.ledgers[1].without([0, 1, 2]), pytest.raises(stoker.Unavailable):
        await first.usage()  # and not a part of the bill
