"""Each tenant has its own session ids: nothing that it sees depends on another's."""

import asyncio
from random import Random

import pytest

from stoker.config import TenantConfig
from stoker.errors import Gone, NotFound, StokerError
from stoker.protocol import requests as rq
from tests.host.rig import crash_hosts, simulated, turn

TWO = {name: TenantConfig(token_sha256=name * 64) for name in "ab"}
IDS = ["x", "x-1", "xz", "y"]


@pytest.mark.parametrize("seed", range(4))
@simulated(tenants=TWO, shards=2)
async def test_two_tenants_use_the_same_ids_as_if_each_were_alone(c, seed):
    rng = Random(seed)

    async def use(tenant):
        client, totals = c.client(tenant=tenant, timeout_s=60), {}
        for _ in range(60):
            id, number = rng.choice(IDS), rng.randrange(1, 100)
            if id not in totals:
                with pytest.raises(NotFound):
                    await client.session(id).status()
                totals[id] = [await client.open("counter", id=id), 0]
            elif rng.random() < 0.3:
                await totals.pop(id)[0].delete()
            else:
                totals[id][1] += number
                assert await turn(totals[id][0], number) == totals[id][1]
                assert (await totals[id][0].status()).id == id
            assert [status.id for status in await client.list()] == sorted(totals)
            await asyncio.sleep(rng.choice([0, 0, 0, 1, 200]))

    using = asyncio.gather(use("a"), use("b"))
    while not (await asyncio.wait([using], timeout=rng.uniform(20, 300)))[0]:
        await crash_hosts(c)
    await using


@pytest.mark.parametrize("first", "ab")
@simulated(tenants=TWO, hosts=1)
async def test_a_deletion_ends_only_its_own_tenants_generations(c, first):
    host, openings = c.hosts["host-0"], {}
    for tenant in "ab":
        generation = (await host.ask(rq.ReadGeneration("x", tenant, True))).generation
        openings[tenant] = rq.Open("x", tenant, "once", b"{}", generation=generation)
    second = "ab".replace(first, "")
    await host.ask(openings[first])
    await host.ask(rq.Close("x", first, delete=True))
    await host.ask(openings[second])
    with pytest.raises(Gone):
        await host.ask(openings[first])


@simulated(tenants=TWO, hosts=1)
async def test_copies_of_an_open_find_one_session_while_the_other_tenants_comes_and_goes(c):
    host = c.hosts["host-0"]
    for delay_ms in range(0, 40, 2):
        id = f"x{delay_ms}"
        await host.ask(rq.Open(id, "a", "mirror", b"{}"))
        generation = (await host.ask(rq.ReadGeneration(id, "b", True))).generation

        async def open_after(seconds, id=id, generation=generation):
            await asyncio.sleep(seconds)
            await host.ask(rq.Open(id, "b", "mirror", b"{}", generation=generation))

        copies = (open_after((delay_ms + n) / 1000) for n in (0, 1, 5, 2000))
        await asyncio.gather(host.ask(rq.Close(id, "a", delete=True)), *copies)
    listed = await c.client(tenant="b").list()
    assert len(listed) == len({status.id for status in listed}) == 20


@simulated(tenants=TWO)
async def test_no_refusal_names_the_key(c):
    await c.client(tenant="a").open("mirror", id="x")
    session = await c.client(tenant="b").open("mirror", id="x")
    await session.close()
    with pytest.raises(StokerError, match="session 'x' has ended"):
        await session.send(1)
    assert (await session.timeline()).status.id == "x"


@simulated(tenants=TWO)
async def test_the_second_session_of_an_id_keeps_its_running_step_through_a_takeover(c):
    sessions = []
    for id in "abcdefgh":
        await c.client(tenant="a").open("mirror", id=id)
        sessions.append(await c.client(tenant="b").open("once", {"seconds": 30}, id=id))
    await asyncio.sleep(2)
    await crash_hosts(c)
    assert {await session.result() for session in sessions} == {"once@1"}
    assert c.runs["began once"] == len(sessions)


@simulated(tenants=TWO, hosts=1)
async def test_one_generation_never_gives_two_tenants_the_same_steps(c):
    host = c.hosts["host-0"]
    generation = (await host.ask(rq.ReadGeneration("x", "a", True))).generation

    def opening(tenant):
        args = b'{"label": "%b", "seconds": 5}' % tenant.encode()
        return rq.Open("x", tenant, "once", args, generation=generation)

    for tenant in "ab":
        await host.ask(opening(tenant))
    results = [await c.client(tenant=name).session("x").result() for name in "ab"]
    assert results == ["a@1", "b@1"]
    await host.ask(rq.Close("x", "a", delete=True))
    with pytest.raises(Gone):
        await host.ask(opening("c"))
