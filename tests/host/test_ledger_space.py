"""A tenant that fills its share of the ledger stops only itself, and can free the space."""

import asyncio
from collections import Counter
from contextlib import suppress
from random import Random

import pytest

import stoker
from stoker.blobs.interface import HEADROOM
from stoker.config import TenantConfig
from stoker.host.storage.quotas import Quotas, Space
from stoker.host.storage.usage import BytesByTenant, UsageMeter
from stoker.ledger.interface import Health, LedgerUnavailable
from stoker.limits import MIB
from stoker.protocol import requests as rq
from tests.host.rig import blobs, crash_hosts, noise, reach, reach_state, simulated, stored, turn

QUOTA = 12 * MIB
TENANTS = {name: TenantConfig() for name in ("noisy", "quiet")}
PHASES_S = [n * 0.0125 for n in range(8)]
"""Starts that are spread over a host's tick."""
PAST_BY_A_FEW_VALUES = 0.75 + 4 * 504_000 / QUOTA
"""The pause begins at 0.75, and hosts take values that the others have yet to see. Four is the most
that was measured, and a value of 1 MB packs to half. tests/known/test_hosts.py asks for 0.8."""


def used(c):
    return c.ledgers[0].store.used_bytes + sum(map(len, blobs(c).values()))


async def limit_ledger(c):
    """Give it and its blob store the same quota. Returns a list whose one number is the most that
    either has held."""
    store, peak = c.ledgers[0].store, [0]
    apply, store.quota_bytes, store.blobs.quota_bytes = store.apply, QUOTA, int(HEADROOM * QUOTA)

    def measuring(*arguments):
        outcome = apply(*arguments)
        peak[0] = max(peak[0], store.used_bytes, store.blobs.used_bytes)
        return outcome

    @c.app.tool
    async def make(seed: str, size: int) -> str:
        c.runs["made"] += 1
        return noise(seed, size)

    @c.app.agent
    async def keeper(size: int, tidy: bool = False, on_cue: bool = False) -> None:
        if on_cue:
            await stoker.receive()
        await asyncio.sleep(1)  # until all have begun
        try:
            for n in range(10_000):
                await make(f"{stoker.uuid()}{n}", size)
        finally:
            if tidy:
                stoker.emit(await make("tidy", 10))

    @c.app.agent
    async def loud(size: int, at_once: int, on_cue: bool = False) -> None:
        if on_cue:
            await stoker.receive()
            await asyncio.sleep(1)
        for start in range(0, 10_000, at_once):
            await asyncio.gather(*(stoker.emit(noise(start + n, size)) for n in range(at_once)))

    store.apply = measuring
    await crash_hosts(c)
    return peak


async def open_together(c, agent, args, count):
    """The door lets in a few at a time, and the first must not fill the store meanwhile."""
    opens = (c.user.open(agent, args | {"on_cue": True}, tenant="noisy") for _ in range(count))
    sessions = await asyncio.gather(*opens)
    await asyncio.gather(*(session.send(None) for session in sessions))
    return sessions


async def settle(c):
    """Wait until the ledger has stopped growing."""
    sizes = []
    while len(sizes) < 10 or sizes[-1] != sizes[-10]:
        await asyncio.sleep(1)
        sizes.append(used(c) // 10_000)


async def refusal(c, tenant):
    with suppress(stoker.Refused):
        await c.sessions()[0].ask(rq.Open("new", tenant, "mirror", b"{}"))
        return None
    with pytest.raises(stoker.Refused) as refused:
        await c.sessions()[1].ask(rq.Open("new", tenant, "mirror", b"{}"))
    return str(refused.value)


def warnings(c):
    return " ".join(text for host in c.hosts.values() for text in host.stats().warnings)


@pytest.mark.parametrize(
    ("agent", "args", "count", "phase_s", "most"),
    [
        ("keeper", {"size": 30_000}, 4, 0, 0.8),
        ("keeper", {"size": 100_000}, 4, 0, 0.8),
        *(("keeper", {"size": 1_000_000}, 24, at, PAST_BY_A_FEW_VALUES) for at in PHASES_S),
        ("loud", {"size": 500_000, "at_once": 1}, 2, 0, 0.8),
        ("loud", {"size": 50_000, "at_once": 500}, 1, 0, 0.8),
    ],
)
@simulated(tenants=TENANTS)
async def test_a_tenant_that_fills_its_share_stops_only_itself(
    c, agent, args, count, phase_s, most
):
    peak = await limit_ledger(c)
    if phase_s:
        await asyncio.sleep(phase_s)
    quiet = await c.user.open("mirror", {}, tenant="quiet")
    noisy = await open_together(c, agent, args, count)
    for n in range(20):
        async with asyncio.timeout(0.5):
            assert await turn(quiet, n) == n
        await asyncio.sleep(1)
    await settle(c)
    assert 0.6 * QUOTA < used(c) < most * QUOTA

    await crash_hosts(c)
    await asyncio.sleep(100)
    assert used(c) < most * QUOTA
    cause = "enant 'noisy' has filled its share of the blob store's space"
    assert cause in await refusal(c, "noisy") and cause in warnings(c)
    assert cause in (await noisy[0].status()).error.message
    with pytest.raises(stoker.Unavailable, match=cause):
        await noisy[0].send(1)
    assert await refusal(c, "quiet") is None and await turn(quiet, "on") == "on"

    for session in noisy:
        assert (await session.close()).state == "closed"
    await asyncio.sleep(100)
    for session in noisy:
        await session.delete()
    await reach(lambda: not warnings(c), within_s=10)
    assert await (await c.user.open("once", {}, tenant="noisy")).result()
    assert used(c) < 0.01 * QUOTA and peak[0] < QUOTA


@pytest.mark.parametrize("size", [100_000, 1_000_000])
@simulated(tenants=TENANTS)
async def test_a_paused_tenant_keeps_no_place_at_the_door(c, size):
    await limit_ledger(c)
    await open_together(c, "keeper", {"size": size}, 48)
    await settle(c)
    await asyncio.sleep(30)
    assert "has filled its share" in warnings(c)
    assert await refusal(c, "quiet") is None


@pytest.mark.parametrize("seed", [3, 7])
@simulated(tenants=TENANTS)
async def test_large_results_that_come_together_do_not_all_pass_the_pause(c, seed):
    await limit_ledger(c)
    quiet = await c.user.open("mirror", {}, tenant="quiet")
    await open_together(c, "keeper", {"size": 1_000_000}, 24)
    for n in range(20):
        await turn(quiet, n)
        await asyncio.sleep(1)
    await settle(c)
    assert used(c) < 0.85 * QUOTA


@pytest.mark.parametrize("tidy", [False, True])
@simulated(tenants=TENANTS)
async def test_a_paused_session_can_be_cancelled_and_the_others_then_go_on(c, tidy):
    await limit_ledger(c)
    args = {"size": 100_000, "tidy": tidy}
    first, second = [await c.user.open("keeper", args, tenant="noisy") for _ in "12"]
    await settle(c)
    steps = c.runs["made"]
    await first.cancel()
    await reach_state(first, "cancelled", within_s=2)
    assert (await first.status()).events == tidy
    await reach(lambda: c.runs["made"] > steps + 10, within_s=10)
    await second.close()


@simulated()
async def test_a_lone_tenant_can_use_most_of_the_ledger(c):
    peak = await limit_ledger(c)
    session = await c.user.open("loud", {"size": 200_000, "at_once": 1})
    await settle(c)
    assert 0.8 * QUOTA < c.ledgers[0].store.blobs.used_bytes <= peak[0] < 1.15 * QUOTA
    assert "the blob store is" in await refusal(c, None)
    assert (await session.close()).state == "closed"


@simulated(tenants=TENANTS, retention_s=10)
async def test_closing_frees_the_space_once_its_retention_is_over(c):
    await limit_ledger(c)
    session = await c.user.open("loud", {"size": 200_000, "at_once": 1}, tenant="noisy")
    await settle(c)
    await session.close()
    await reach(lambda: used(c) < 0.01 * QUOTA, within_s=20)


@pytest.mark.parametrize("age_s", [0, 30, 200])
@pytest.mark.parametrize("agent", ["mirror", "counter"])
@simulated(shards=1)
async def test_a_deleted_session_stays_deleted_and_its_id_is_free(c, agent, age_s):
    session = await c.user.open(agent, {}, id="s")
    await turn(session, 5)
    await asyncio.sleep(age_s)
    await turn(session, 5)
    async with asyncio.timeout(3):
        await session.delete()
    await crash_hosts(c)
    with pytest.raises(stoker.NotFound):
        await session.status()
    for text in ("second", "third"):
        session = await c.user.open("talker", {}, id="s")
        assert await turn(session, text) == f"2:{text}@1"
        await crash_hosts(c)
        assert (await session.status()).events == 1
        await session.delete()
    await reach(lambda: not stored(c), within_s=100)
    assert not sum(shard.state.live for h in c.hosts.values() for shard in h._rt.shards.values())


@simulated()
async def test_a_ledger_that_is_out_of_space_is_not_said_to_have_lost_its_majority(c):
    session = await c.user.open("mirror", {})
    ledger, call = c.ledgers[0], c.ledgers[0].call

    async def full():
        await asyncio.sleep(0.001)
        error = LedgerUnavailable("database space exceeded")
        error.full = True
        raise error

    ledger.call = lambda name, operation, writes: full() if writes else call(name, operation, False)
    with pytest.raises(stoker.Unavailable, match="out of space"):
        await session.send(1)
    assert "The ledger is out of space" in warnings(c)
    ledger.call = call
    await reach(lambda: "space" not in warnings(c))


def judged(held, used=None, ledger=None):
    quotas, ledger = Quotas("abc"), ledger or Space(1000)
    ledger.used_bytes = used or sum(held.values())
    ledger.update(0, BytesByTenant(held, {}))
    quotas.review([ledger])
    return sorted(quotas.refused.keys() - quotas.paused.keys()), sorted(quotas.paused)


@pytest.mark.parametrize(
    ("held", "used", "refused", "paused"),
    [
        ({"a": 660}, None, [], []),
        ({"a": 670}, None, ["a"], []),
        ({"a": 755}, None, [], ["a"]),
        ({"a": 755, "b": 150}, None, [], ["a"]),
        ({"a": 755, "b": 190, "c": 10}, None, [], ["a", "b"]),
        ({"a": 430, "b": 430}, None, [], ["a", "b"]),
        ({"a": 500, "b": 10}, 850, [], ["a"]),
        ({"a": 900, "b": 10}, 1010, [], ["a"]),
        ({"a": 900, "b": 10}, 1110, ["b", "c"], ["a"]),
        ({"a": 900, "b": 10}, 1160, [], ["a", "b", "c"]),
        ({"a": 3000}, 500, [], []),
    ],
)
def test_who_is_held_back(held, used, refused, paused):
    assert judged(held, used) == (refused, paused)


def test_the_upper_bounds_of_format_1_pause_nobody():
    """Of 100 bytes, 81 are chunks and 4 are log."""
    quotas, ledger = Quotas([]), Space(100, 85)
    ledger.update(0, BytesByTenant(chunks={"default": 160}, log={"default": 4}))
    quotas.review([ledger])
    assert not quotas.paused


def test_a_pause_does_not_flap_at_its_threshold():
    ledger = Space(1000)
    paused = [judged({"a": size}, ledger=ledger)[1] for size in (745, 755, 745, 720)]
    assert paused == [[], ["a"], ["a"], []]


def test_running_totals_equal_the_sum_of_all_shards():
    rng, ledger, shards = Random(1), Space(), {}
    for _ in range(500):
        held = {tenant: rng.randrange(4) for tenant in rng.sample("abcdef", rng.randrange(7))}
        shards[shard := rng.randrange(4)] = Counter(held)
        ledger.update(shard, BytesByTenant(held, {}))
        expected = sum(shards.values(), Counter())
        assert (ledger.chunks.by_tenant, ledger.chunks.total) == (dict(expected), expected.total())


@simulated(tenants=TENANTS, hosts=3)
async def test_a_host_that_starts_during_a_pause_agrees_with_the_others(c, monkeypatch):
    """A tenant that holds half is paused when 83% is in use, and goes on below 81%."""
    await limit_ledger(c)
    health, used = c.ledgers[0].health, [0]

    def with_overhead():
        members, quota_bytes = health()
        return Health([each._replace(used_bytes=used[0]) for each in members], quota_bytes)

    async def hosts_that_pause(share):
        used[0] = int(share * QUOTA)
        await asyncio.sleep(10)
        return sum(bool(host._space.quotas.paused) for host in c.hosts.values())

    def holding_its_part(meter):
        meter._rows.add("noisy", QUOTA // 2 // c.config.shards)
        return meter

    def report_to(meter, *where, report_to=UsageMeter.report_to):
        report_to(meter if meter.size else holding_its_part(meter), *where)

    monkeypatch.setattr(UsageMeter, "report_to", report_to)
    for host in c.hosts.values():
        for meter in host._space._accounts._meters.values():
            holding_its_part(meter)
    monkeypatch.setattr(c.ledgers[0], "health", with_overhead)
    assert [await hosts_that_pause(share) for share in (0.825, 0.85, 0.825)] == [0, 3, 3]
    await c.fault("kill", "host", ["host-0"], 0.3)
    assert [await hosts_that_pause(share) for share in (0.825, 0.8, 0.825)] == [3, 0, 0]


@simulated()
async def test_a_member_that_is_cut_off_with_an_old_size_shuts_nobody_out(c, monkeypatch):
    await limit_ledger(c)
    health = c.ledgers[0].health

    def with_a_stale_member():
        (first, second, third), quota_bytes = health()
        return Health([first, second, third._replace(used_bytes=QUOTA, current=False)], quota_bytes)

    monkeypatch.setattr(c.ledgers[0], "health", with_a_stale_member)
    await asyncio.sleep(10)
    await c.user.open("mirror", wait=False)
    assert not warnings(c)
