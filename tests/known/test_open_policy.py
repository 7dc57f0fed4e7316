"""Where the default policy does less than its predecessor did, or than its first tests asked."""

import asyncio

import pytest

from stoker.errors import Refused
from stoker.protocol.signals import Allowance, Load
from tests.host.rig import simulated
from tests.known.test_open_agents import open_bug
from tests.policy import test_on_hosts as on_hosts
from tests.policy.hosts import Host
from tests.policy.office import in_office
from tests.policy.server import Server, chat
from tests.policy.test_concurrency import begin, full_host
from tests.policy.test_opening import fill_the_sandbox
from tests.policy.test_routing import report
from tests.policy.test_waiting_for_admission import OPENING


@open_bug("with full caches and no room, only one held turn goes every 10 s")
def test_no_turn_waits_over_a_minute_while_the_caches_are_full():
    host, _ = full_host(cached=True, cache_fill=1.0)
    held = {begin(host) for _ in range(20)}
    for _ in range(60):
        host.now += 1
        held.difference_update(host.release())
    assert not held


@open_bug("any session that has just opened may prove to be one of a heavy crowd")
def test_a_small_idle_fleet_admits_a_hundred_sessions_within_two_seconds():
    host, admitted = Host(models=0, sandboxes=3, slots=3), 0
    host.tick()
    for _ in range(3):
        admitted += host.knock(1000)
        host.wait(0.5)
    assert admitted > 100


@open_bug("a request waits on its host for as long as the policy hopes for room, up to 9 s")
@simulated(hosts=1)
async def test_a_refusal_comes_within_a_second_whatever_the_policy_says(c):
    host, now = c.hosts["host-0"], asyncio.get_running_loop().time
    host._rt.policy.admit = lambda *_: 0.04
    began_s = now()
    with pytest.raises(Refused):
        await host.ask(OPENING)
    assert now() - began_s < 1


@open_bug("it lets in ten")
def test_no_more_of_a_heavy_crowd_get_in_than_there_are_slots():
    on_hosts.test_a_crowd_at_a_cold_small_fleet_gets_in_only_as_fast_as_it_proves_light(
        strain=2.0, least=6, most=9
    )


@open_bug("its turns are held only once it is well past its allowance")
def test_a_flooding_tenants_turn_is_held_just_past_its_allowance():
    host, _ = full_host(floods={"tenant": Allowance(9, 10)})
    assert begin(host).instance is None


@open_bug("they are spread over two servers, each of which computes the prefix")
def test_siblings_with_a_long_common_prefix_run_on_one_server():
    host = Host(models=40)
    report(host)
    prompts = [chat(("system", 3000), ("brief", 20_000), (n, 500)) for n in range(6)]
    assert len({host.call(host.agent(), transcript=each).instance for each in prompts}) == 1


@open_bug("four are offered in that time")
def test_five_cold_jobs_go_to_a_returning_peer_within_two_seconds():
    server = Server().follow()
    for n in range(12):
        server.ask(f"{n}", chat((n, 40_000)))
    server.peers = {"peer": Load("peer")}
    server.wait(2)
    assert len(server.offered) >= 5


@open_bug("it lets in twenty")
@in_office(slots=16)
async def test_beside_a_full_pool_a_host_admits_no_more_than_the_spare_one_has_slots(office):
    await fill_the_sandbox(office)
    opened = await asyncio.gather(*(office.open("user") for _ in range(200)))
    assert 8 <= sum(session is not None for session in opened) <= 16
