"""Several cells look like one cluster, and each carries on without the others."""

import asyncio
from collections import Counter
from contextlib import contextmanager
from random import Random

import msgspec
import pytest

from stoker.errors import NotFound, Unavailable
from stoker.protocol import requests as rq
from stoker.protocol.direct import DirectCall
from stoker.protocol.sharding import shard_of
from tests.host.rig import reach, simulated, turn

three_cells = simulated(cells=3, shards=12)


def names_in(c, cell):
    return [node.name for node in c.config.nodes if node.cell == cell]


def cell_of(c, id):
    return shard_of(id, c.config.shards) % len(c.ledgers)


async def counters(c):
    """Sessions with an object each, by cell."""
    sessions = [await c.user.open("counter", id=f"s{n:02}") for n in range(24)]
    await asyncio.gather(*(turn(session, 1) for session in sessions))
    return [[s for s in sessions if cell_of(c, s.id) == cell] for cell in c.config.cells]


async def totals(sessions, within_s):
    async with asyncio.timeout(within_s):
        return set(await asyncio.gather(*(turn(session, 1) for session in sessions)))


@contextmanager
def losing(c, what, cell):
    dead = c.faulty("kill", "host", names_in(c, cell))
    with c.ledgers[cell].without([0, 1, 2]) if what == "ledger" else dead:
        yield


@three_cells
async def test_any_host_takes_any_request(c, monkeypatch):
    monkeypatch.setattr("stoker.host.serving.router.LIST_ROUND_SESSIONS", 3)
    ids = sorted(session.id for some in await counters(c) for session in some)
    for host in c.hosts.values():
        assert [(await host.ask(rq.Describe(id, None))).events for id in ids] == [1] * 24
        page = await host.ask(rq.ListSessions(after=ids[1], limit=20))
        assert page.complete and [each.id for each in page.sessions] == ids[2:22]
        stats = await host.ask(rq.ReadStats())
        assert (len(stats.hosts), len(stats.instances)) == (6, 12)
        assert [cell.global_controller for cell in stats.cells] == [
            "global-0",
            "global-0.1",
            "global-0.2",
        ]
    assert not (await c.user.overview()).warnings


@three_cells
async def test_a_node_is_drained_from_any_cell(c):
    sessions, host = await counters(c), c.hosts["host-0"]

    async def drained():
        return not (await host.ask(rq.Drain("host-1.2"))).remaining

    await reach(drained)
    assert [c.hosts[name].stats().shards for name in ("host-0.2", "host-1.2")] == [4, 0]
    assert await totals(sessions[2], 3) == {2}
    with pytest.raises(NotFound):
        await host.ask(rq.Drain("nobody"))
    with losing(c, "nodes", 1), pytest.raises(Unavailable, match="cell 1"):
        await host.ask(rq.Drain("box-0.1"))


@pytest.mark.parametrize("what", ["ledger", "nodes"])
@pytest.mark.parametrize("lost", [0, 2])
@three_cells
async def test_a_lost_cell_pauses_only_its_own_sessions(c, what, lost):
    sessions = await counters(c)
    paused, rest = sessions.pop(lost), [*sessions[0], *sessions[1]]
    with losing(c, what, lost):
        assert await totals(rest, 2) == {2}
        await asyncio.sleep(10)
        assert await totals(rest, 2) == {3}
        for host in c.hosts.values():
            assert (await host.ask(rq.Describe(rest[0].id, None))).events == 3
            with pytest.raises(Unavailable):
                await host.ask(rq.Describe(paused[0].id, None))
            page = await host.ask(rq.ListSessions())
            assert not page.complete and len(page.sessions) == len(rest)
        assert (await c.user.overview()).warnings[0].startswith(f"Cell {lost}: ")
        await c.fault("kill", "host", names_in(c, 1), 1)
        assert await totals(rest, 15) == {4}
    assert await totals(paused, 15) == {2}


@pytest.mark.parametrize("do", ["kill", "pause", "isolate"])
@three_cells
async def test_a_request_passes_a_failed_host_of_another_cell(c, do):
    sessions = await counters(c)
    with c.faulty(do, "host", ["host-0.1"]):
        async with asyncio.timeout(2):
            for session in sessions[1]:
                await c.hosts["host-0"].ask(rq.Describe(session.id, None))


@simulated(cells=5, shards=10)
async def test_settings_reach_every_node_past_a_lost_cell_and_the_later_change_wins(c):
    def seen(*cells):
        nodes = (c.running[name].node for cell in cells for name in names_in(c, cell))
        return {tuple(node._membership.settings.under("x/").items()) for node in nodes}

    async def change(host, name, value):
        await c.hosts[host]._membership.change_settings({name: value}, c.wall())

    await change("host-1.3", "x/a", b"1")
    await reach(lambda: seen(*range(5)) == {(("a", b"1"),)}, 3)
    others = [name for name in c.running if name not in names_in(c, 2)]
    with c.network.cut(names_in(c, 2), others), losing(c, "ledger", 4):
        await change("host-0.2", "x/a", b"2")
        await change("host-0.2", "x/b", b"2")
        await change("host-0.1", "x/a", None)
        await reach(lambda: seen(0, 1, 3) == {()}, 4)
        assert await c.hosts["host-0.1"].cells.spread() == [2, 4]
    await reach(lambda: seen(*range(5)) == {(("b", b"2"),)}, 8)


def chat(session, opening, turns):
    contents = [opening, *["reply", "more"] * turns]
    messages = [msgspec.json.encode({"role": "user", "content": each}) for each in contents]
    return DirectCall(
        "t", session, "", "model", messages, b"{}", [*range(1, 2 * turns, 2)], 0, None
    )


async def cell_that_serves(host, call):
    return (await host.direct.call(call)).timing.instance.partition(".")[2]


@pytest.mark.parametrize("named", [False, True])
@three_cells
async def test_a_gateway_chat_stays_in_one_cell_whichever_hosts_it_asks(c, named):
    hosts, used = list(c.hosts.values()), set()
    await reach(lambda: all(len(host.cells.atlas.cards) == 3 for host in hosts), 5)
    for n in range(12):
        calls = [chat(f"s{n}" * named, f"hello {n}", turns) for turns in range(6)]
        (cell,) = {await cell_that_serves(*pair) for pair in zip(hosts, calls, strict=True)}
        used.add(cell)
    assert len(used) == 3
    alike = (cell_that_serves(hosts[0], chat("", "hello", 1)) for _ in range(300))
    assert max(Counter(await asyncio.gather(*alike)).values()) < 150
    with losing(c, "nodes", 1):
        calls = (cell_that_serves(hosts[0], chat(f"s{n}", "hello", 1)) for n in range(12))
        assert set(await asyncio.gather(*calls)) == {"", "2"}


def test_a_node_s_traffic_does_not_grow_with_the_cells():
    busiest = {}

    async def count(c):
        await asyncio.sleep(10)
        sent, send = Counter(), c.network.send
        c.network.send = lambda sender, *rest: sent.update([sender.address]) or send(sender, *rest)
        for ledger in c.ledgers:
            ledger.call = lambda name, *a, call=ledger.call: sent.update([name]) or call(name, *a)
        await asyncio.sleep(10)
        for name, number in sent.items():
            key = name.partition("-")[0], name.endswith(":1"), len(c.ledgers)
            busiest[key] = max(busiest.get(key, 0), number)

    for cells in (2, 12):
        simulated(cells=cells, shards=24)(count)()
    assert len(busiest) == 12
    assert all(number <= 1.05 * busiest[*key[:2], 2] for key, number in busiest.items())


@pytest.mark.parametrize("seed", range(4))
@simulated(cells=2, hosts=3)
async def test_no_sum_is_wrong_while_cells_come_and_go(c, seed):
    rng, sessions = Random(seed), [s for some in await counters(c) for s in some]

    async def count(session):
        for total in range(2, 22):
            assert await turn(session, 1) == total
            await asyncio.sleep(rng.uniform(0, 6))

    counting = asyncio.gather(*map(count, sessions))
    while not counting.done():
        what = rng.choice(["ledger", "nodes", rng.choice(sorted(c.running))])
        cut = c.faulty("isolate", "host", [what])
        with cut if what in c.running else losing(c, what, rng.randrange(2)):
            await asyncio.sleep(rng.uniform(0.5, 8))
        await asyncio.sleep(rng.uniform(0, 3))
    await counting


@simulated(cells=2, shards=12)
async def test_a_session_header_that_is_not_utf_8_reaches_any_cell(c, monkeypatch):
    async def encoded(self, cell, request, *rest, **options):
        msgspec.msgpack.encode(request)  # The simulated network does not.
        return await ask(self, cell, request, *rest, **options)

    host = c.hosts["host-0"]
    ask = type(host.cells).ask
    monkeypatch.setattr(type(host.cells), "ask", encoded)
    await reach(lambda: len(host.cells.atlas.cards) == 2, 5)
    for n in range(8):
        assert (await host.direct.call(chat(f"caf\udce9{n}", "hello", 1))).finish_reason
