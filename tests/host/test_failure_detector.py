import asyncio

import pytest

from stoker.host.core.failure_detector import REMEMBERED_S, FailureDetector, OverloadDetector
from tests.host.rig import reach, simulated


def test_wrong_guesses_lengthen_the_wait_and_are_then_forgotten():
    patience = FailureDetector(1.0)
    limits = []
    for now in (10, 10.1, 12, 14, 16, 18):
        patience.heard_after(60.0, now)
        limits.append(patience.limit_s(now))
    assert limits == [1, 1, 2, 4, 8, 8]
    assert patience.limit_s(18 + REMEMBERED_S) == 1


def test_silences_that_lengthen_raise_the_wait_before_one_is_taken_for_a_death():
    patience, now = FailureDetector(1.0), 0.0
    for silent_s in (0.3, 0.6, 0.7, 1.1, 1.8, 3.0, 5.0):
        now += 2 + silent_s
        assert silent_s < patience.limit_s(now)
        patience.heard_after(silent_s, now)


def test_silences_well_within_the_wait_do_not_raise_it():
    patience = FailureDetector(1.0)
    for now in range(0, 100, 2):
        patience.heard_after(0.6, now)
    assert patience.limit_s(100.0) <= 2.0


def test_a_process_is_strained_if_it_is_late_often_or_busy_and_not_if_it_was_away():
    def after(*gaps, cpu_s=0.0):
        overload = OverloadDetector()
        for gap_s in gaps:
            overload.on_work(gap_s, cpu_s)
            overload.on_heartbeat(gap_s)
        return overload.overloaded

    prompt = [0.2] * 30
    assert not after(*[3.0, *prompt] * 5, 3.0, 3.0)
    assert after(*prompt, 0.5, 0.2, 0.6, 0.2, 0.5) and after(7, 7, 7)
    assert not after(7, 7, 7, *prompt)
    assert after(0.6, *prompt, 0.6, *prompt) and not after(0.6, *prompt, 3.0)
    assert after(1.5, *prompt, cpu_s=1.4) and not after(*prompt, cpu_s=0.2)


async def seconds_to_take_over(c, do, victim):
    others, began_s = [host for name, host in c.hosts.items() if name != victim], now()
    with c.faulty(do, "host", [victim]):
        await reach(lambda: sum(host.stats().shards for host in others) == 6)
    return now() - began_s


async def starve(c, names, seconds):
    """They run for a moment between ever longer stalls."""
    stall_s, until_s = 0.3, now() + seconds
    while now() < until_s:
        for name in names:
            await c.fault("pause", "host", [name], stall_s)
            await asyncio.sleep(0.25)
        stall_s = min(stall_s * 1.15, 3)


def now():
    return asyncio.get_running_loop().time()


@pytest.mark.parametrize("do", ["pause", "isolate", "kill"])
@simulated(hosts=3, shards=6)
async def test_hosts_that_were_absent_before_do_not_delay_the_next_takeover(c, do):
    for victim in ["host-0", "host-1", "host-2"] * 2:
        for fault in ("pause", "isolate"):
            await c.fault(fault, "host", [victim], 3)
            await asyncio.sleep(1)
    assert await seconds_to_take_over(c, do, "host-0") < 1.6


@simulated(hosts=3, shards=6)
async def test_a_starved_host_keeps_its_shards_until_its_port_refuses(c):
    before = c.counters()["takeovers"]
    await starve(c, ["host-0"], 40)
    assert c.counters()["takeovers"] == before
    assert await seconds_to_take_over(c, "kill", "host-0") < 1.6


@simulated(hosts=3, shards=6)
async def test_a_starved_host_earns_no_patience_for_another(c):
    await starve(c, ["host-0"], 40)
    assert await seconds_to_take_over(c, "pause", "host-1") < 1.6


@simulated(hosts=4, shards=8)
async def test_while_two_hosts_starve_a_third_is_given_time_too(c):
    starving = asyncio.gather(*(starve(c, [name], 40) for name in ("host-0", "host-1")))
    await asyncio.sleep(30)
    before = c.counters()["takeovers"]
    await c.fault("pause", "host", ["host-2"], 2.5)
    await starving
    assert c.counters()["takeovers"] == before
