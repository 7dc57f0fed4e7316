"""Model servers that are added, found through DNS and removed while sessions run."""

import asyncio
import socket
from random import Random

import pytest

import stoker
from stoker.config import InstanceConfig
from stoker.control.added import AddedEngines
from stoker.host.operations import servers
from stoker.protocol.operations import RemoveServer
from stoker.settings import SERVER, AddedServer
from tests.host.rig import Parrot, crash_hosts, reach, simulated, turn


@pytest.fixture
def dns(monkeypatch):
    """The addresses of every name. With None among them, DNS does not answer."""
    addresses = []

    async def look_up(host):
        if None in addresses:
            raise socket.gaierror(socket.EAI_AGAIN, "no answer")
        return list(addresses)

    monkeypatch.setattr(servers, "look_up", look_up)
    return addresses


@pytest.fixture
def requests(monkeypatch):
    """The URL of each model request. They take 20 s."""
    urls, complete = [], Parrot.complete

    async def slowly(self, completion):
        urls.append(self.config.url)
        await asyncio.sleep(20)
        return await complete(self, completion)

    monkeypatch.setattr(Parrot, "complete", slowly)
    return urls


async def settled(c, pool="nowhere"):
    """The pool's instances and their nodes, once there is no warning."""
    await asyncio.sleep(15)
    overview = await c.user.overview()
    assert overview.warnings == []
    found = [it for each in overview.pools if each.name == pool for it in each.instances]
    assert all(each.state == "up" for each in found)
    return {each.name: each.node for each in found}


@pytest.mark.parametrize("how", ["remove", "replace", "drain its node"])
@simulated()
async def test_a_server_finishes_its_request_before_it_goes(c, requests, how):
    await c.user.add_server("gpu", "nowhere", "http://one")
    session = await c.user.open("lost")
    await reach(lambda: requests)
    ((_, node),) = [(it.name, it.node) for it in (await c.user.servers())[0].instances]
    if how == "remove":
        with pytest.raises(stoker.Conflict, match="last server of the pool 'nowhere'"):
            await c.user.remove_server("gpu")
        await c.user.drain("gpu")
        assert (await c.user.remove_server("gpu")).removing
    elif how == "replace":
        await c.user.add_server("gpu", "nowhere", "http://two")
    else:
        await c.user.drain(node)
    await asyncio.sleep(10)
    states = {it.name: it.state for it in (await c.user.servers())[0].instances}
    assert states == {"gpu": "draining"} | ({} if how == "remove" else {"gpu@interim": "up"})
    assert await session.result() == "1:hello" and requests == ["http://one"]
    left, later = await settled(c), await c.user.open("lost")
    if how == "remove":
        assert not left and not await c.user.servers()
        with pytest.raises(stoker.SessionFailed, match="NoSuchPool"):
            await later.result()
    else:
        assert await later.result() == "1:hello"
        assert requests[-1] == "http://two" if how == "replace" else left["gpu"] != node


@simulated()
async def test_a_server_outlives_its_node_and_every_restart(c):
    await c.user.add_server("gpu", "nowhere", "http://one")
    node = (await settled(c))["gpu"]
    for fault in ("kill", "pause"):
        with c.faulty(fault, "instances", [node]):
            assert await (await c.user.open("lost")).result() == "1:hello"
        before, node = node, (await settled(c))["gpu"]
        assert node != before
    await c.fault("kill", "host", list(c.running), 1)
    assert await settled(c) == {"gpu": node}


@simulated()
async def test_a_drained_server_that_is_removed_comes_back_undrained(c):
    await c.user.add_server("gpu", "nowhere", "http://one")
    await settled(c)
    await c.user.drain("gpu")
    await c.user.remove_server("gpu")
    assert not await settled(c)
    await c.user.add_server("gpu", "nowhere", "http://one")
    assert await settled(c)


@simulated()
async def test_the_pool_follows_dns_down_to_nothing_and_keeps_the_last_answer(c, dns, requests):
    await c.user.add_server("pods", "nowhere", "dns+http://vllm.example:8000/v1")
    await asyncio.sleep(15)
    assert (await c.user.overview()).warnings == [
        "vllm.example has no address in DNS, so it gives no server."
    ]
    assert not (await c.user.servers())[0].instances
    waiting = await c.user.open("lost")
    await asyncio.sleep(30)
    dns[:] = ["fd00::1"]
    assert await waiting.result() == "1:hello" and requests == ["http://[fd00::1]:8000/v1"]
    dns[:] = ["192.0.2.1", "192.0.2.2"]
    placed = await settled(c)
    assert placed == {"pods@192.0.2.1": "instances-1", "pods@192.0.2.2": "instances-0"}
    dns[:] = [None]
    await crash_hosts(c)
    await asyncio.sleep(15)
    assert (await c.user.overview()).warnings == [
        "DNS does not answer for vllm.example, so its servers are kept."
    ]
    assert {it.name: it.node for it in (await c.user.servers())[0].instances} == placed
    await c.user.drain("pods")
    await c.user.remove_server("pods")
    assert not await settled(c)


@pytest.mark.parametrize("seed", range(3))
@simulated()
async def test_sessions_notice_nothing_of_a_fleet_in_flux(c, dns, seed):
    rng, user = Random(seed), c.client(timeout_s=None)
    await user.add_server("pods", "model", "dns+http://vllm.example")
    for name in ("model-0", "model-1"):
        await user.drain(name)

    async def talk():
        session = await user.open("talker")
        for n in range(1, 60):
            assert await turn(session, f"m{n}") == f"{2 * n}:m{n}@1"
            await asyncio.sleep(rng.uniform(0, 2))

    talking = asyncio.gather(*(talk() for _ in range(6)))
    while not talking.done():
        dns[:] = [f"192.0.2.{n}" for n in rng.sample(range(5), rng.randint(1, 3))]
        await asyncio.sleep(rng.uniform(0, 10))
        fault, victim = rng.choice(["kill", "pause", "isolate"]), rng.choice(sorted(c.running))
        await c.fault(fault, "host", [victim], rng.uniform(0, 7))
    await talking
    for name in ("model-0", "model-1"):
        await user.drain(name, undo=True)
    await asyncio.sleep(60)
    assert {*await settled(c, "model")} == {"model-0", "model-1", *(f"pods@{it}" for it in dns)}


@pytest.mark.parametrize(
    ("name", "pool", "url", "said"),
    [
        ("model-0", "model", "http://one", "comes from a cluster's file"),
        ("host-0", "model", "http://one", "comes from a cluster's file"),
        ("a@b", "model", "http://one", "1 to 63 letters"),
        ("gpu", "sandbox", "http://one", "needs the `pool`"),
        ("gpu", "model", "dns+https://one", "use dns.http://"),
    ],
)
@simulated()
async def test_mistakes_are_refused(c, name, pool, url, said):
    with pytest.raises(stoker.StokerError, match=said):
        await c.user.add_server(name, pool, url)
    with pytest.raises((stoker.NotFound, stoker.Conflict)):
        await c.user.remove_server(name)


@simulated()
async def test_a_drain_of_a_dns_entry_covers_its_addresses_present_and_future(c, dns, requests):
    dns[:] = ["192.0.2.1"]
    await c.user.add_server("pods", "nowhere", "dns+http://vllm.example")
    session = await c.user.open("lost")
    await reach(lambda: requests)
    assert await c.user.drain("pods")
    dns.append("192.0.2.2")
    await session.result()
    waiting = await c.user.open("lost")
    await asyncio.sleep(30)
    assert not await c.user.drain("pods") and len(requests) == 1
    await c.user.drain("pods", undo=True)
    assert await waiting.result() == "1:hello" and len(await settled(c)) == 2
    await c.user.drain("pods")
    await c.user.remove_server("pods")
    assert not await settled(c)
    await c.user.add_server("pods", "nowhere", "dns+http://vllm.example")
    assert len(await settled(c)) == 2


@simulated()
async def test_one_server_is_not_added_to_a_pool_under_two_names(c):
    await c.user.add_server("gpu", "nowhere", "http://one")
    with pytest.raises(stoker.Conflict, match="gpu is already that server"):
        await c.user.add_server("twin", "nowhere", "http://one/v1/")
    await c.user.add_server("gpu", "nowhere", "http://one/v1")
    await c.user.add_server("adapter", "model", "http://one")


@pytest.mark.parametrize("how", ["change it", "drain its node"])
@simulated()
async def test_a_server_takes_new_work_while_its_old_instance_finishes(c, requests, how):
    await c.user.add_server("gpu", "nowhere", "http://one")
    first = await c.user.open("lost")
    await reach(lambda: requests)
    if how == "change it":
        await c.user.add_server("gpu", "nowhere", "http://one", slots=64)
    else:
        await c.user.drain((await c.user.servers())[0].instances[0].node)
    await asyncio.sleep(3)
    second = await c.user.open("lost")
    await asyncio.sleep(10)
    assert len(requests) == 2
    assert await first.result() == await second.result() == "1:hello"
    assert len(requests) == 2 and list(await settled(c)) == ["gpu"]


@simulated()
async def test_a_pools_last_server_is_not_moved_to_another(c):
    await c.user.add_server("gpu", "nowhere", "http://one")
    with pytest.raises(stoker.Conflict, match="last server of the pool 'nowhere'"):
        await c.user.add_server("gpu", "nowhre", "http://one")


@simulated()
async def test_two_removals_at_once_leave_a_pool_one_server(c):
    for name in "ab":
        await c.user.add_server(name, "nowhere", f"http://{name}")
    await settled(c)
    admins = [host._operations._servers for host in c.hosts.values()]
    removals = (it.answer(RemoveServer(name)) for it, name in zip(admins, "ab", strict=False))
    outcomes = await asyncio.gather(*removals, return_exceptions=True)
    assert sorted(type(it).__name__ for it in outcomes) == ["Conflict", "ServerList"]


@simulated()
async def test_a_lost_node_does_not_keep_a_removed_servers_name(c):
    await c.user.add_server("gpu", "model", "http://one")
    c.kill((await settled(c, "model"))["gpu"])
    await asyncio.sleep(15)
    await c.user.remove_server("gpu")
    await asyncio.sleep(15)
    assert not (await c.user.add_server("gpu", "model", "http://one")).removing


@simulated()
async def test_addresses_outlive_their_node_and_the_hosts_while_dns_is_silent(c, dns):
    dns[:] = ["192.0.2.1"]
    await c.user.add_server("pods", "nowhere", "dns+http://vllm.example")
    (node,) = (await settled(c)).values()
    dns[:] = [None]
    await crash_hosts(c)
    c.kill(node)
    await asyncio.sleep(30)
    assert [it.state for it in (await c.user.servers())[0].instances] == ["up"]


@simulated()
async def test_a_placement_that_its_node_does_not_take_up_moves(c, monkeypatch):
    def review(self, tasks, review=AddedEngines.review):
        if self._ctx.node.name != "instances-0":
            review(self, tasks)

    monkeypatch.setattr(AddedEngines, "review", review)
    await c.user.add_server("gpu", "nowhere", "http://one")
    await asyncio.sleep(5)
    assert (await c.user.servers())[0].instances[0].node == "instances-0"
    assert await settled(c) == {"gpu": "instances-1"}


@simulated()
async def test_calls_wait_for_a_pool_that_only_another_cell_has(c):
    theirs = AddedServer(1, InstanceConfig(name="far", pool="nowhere", url="http://one"))
    await c.hosts["host-0"]._operations._servers._set({SERVER + "far": theirs})
    await asyncio.sleep(5)
    session = await c.user.open("lost")
    await asyncio.sleep(10)
    assert "Cell 0 has no server of nowhere" in " ".join((await c.user.overview()).warnings)
    await c.user.add_server("near", "nowhere", "http://one")
    assert await session.result() == "1:hello" and list(await settled(c)) == ["near"]


@simulated()
async def test_the_end_of_a_removal_does_not_erase_the_server_once_it_is_added_again(c):
    config = InstanceConfig(name="gpu", pool="model", url="http://one")
    late, other, *_ = (host._operations._servers for host in c.hosts.values())
    await late._set({SERVER + "gpu": AddedServer(0, config, removing=True)})
    await other._membership.refresh()
    await other._set({SERVER + "gpu": AddedServer(0, config)})
    await late.place()
    assert "gpu" in await settled(c, "model")
