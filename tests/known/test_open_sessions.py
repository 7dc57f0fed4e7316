"""Bugs of tokens, repeats and timelines that are still open."""

import asyncio
from contextlib import suppress
from random import Random

import stoker
from stoker.config import TenantConfig
from stoker.errors import OverBudget, StokerError, Unavailable
from stoker.host.shards.tombstones import TOMBSTONES_MAX, Tombstones
from stoker.host.storage import history
from stoker.protocol import operations as op
from stoker.protocol import requests as rq
from tests.cells import test_tokens as tokens
from tests.cells.test_one_cluster import cell_of, chat
from tests.host import test_closing, test_loose_ends
from tests.host.rig import crash_hosts, simulated, turn
from tests.known.test_sessions import known
from tests.page.test_history import path, play

endless_replays = test_closing.endless_replays


@known("a cell cannot tell a cut from the loss of the others, which it must outlive")
@tokens.two_cells
async def test_a_cut_off_cell_refuses_a_revoked_token(c):
    served = False
    with c.network.cut(*([it.name for it in c.config.of_cell(n).nodes] for n in (0, 1))):
        with suppress(Unavailable):
            await c.hosts["host-0"].ask(op.SetTenant("ended", op.TenantChange(token_sha256="")))
        with suppress(StokerError):
            await tokens.send(c.hosts["host-0.1"], "ended", chat("s", "hello", 0))
            served = True
    assert not served


@known("a session that drops events keeps a bounded number of message ids")
@simulated(hosts=1)
async def test_a_very_late_repeat_is_not_delivered_again(c, monkeypatch):
    monkeypatch.setattr(history, "MESSAGE_IDS_KEPT", 1)
    session = await c.user.open("mirror")
    for id in "ab":
        await session.send(1, id=id)
        await session.next_event()
    turns = (await session.drop_events()).turns
    assert (await session.send(1, id="a")).turns == turns


@known("only a replay finds the failures since the session last came to rest")
@simulated(hosts=1)
async def test_a_close_during_a_stalled_replay_lists_the_unhandled_failures(c, endless_replays):
    await test_loose_ends.deploy(c)
    session = await c.user.open("careless", {"count": 1, "work_s": 20})
    await asyncio.sleep(3)
    endless_replays.append(True)
    await crash_hosts(c)
    assert (await session.close()).unhandled


@known("a paused tenant stores no timelines, and an agent's end drops its journal")
def test_an_agent_that_ends_in_a_pause_for_space_has_a_timeline():
    async def story(c):
        session = await c.user.open("child")
        await asyncio.sleep(0.5)
        tenant = (await session.status()).tenant
        for host in c.hosts.values():
            host._rt.state.paused = {tenant: "the ledger is nearly full"}
        await session.close()
        await crash_hosts(c)
        return await session.timeline()

    assert path(play(story)) == ["work"]


@known("a refusal is not stored")
@simulated(hosts=1)
async def test_a_copy_of_a_refused_opening_opens_nothing(c):
    ask = c.hosts["host-0"].ask
    generation = (await ask(rq.ReadGeneration("s", "a", opening=True))).generation
    for refusal in ("the budget is spent", ""):
        with suppress(OverBudget):
            await ask(
                rq.Open("s", "a", "mirror", b"{}", over_budget=refusal, generation=generation)
            )
    assert not await c.user.list()


@known("a shard remembers a bounded number of deletions")
def test_a_deleted_id_is_never_forgotten():
    tombstones = Tombstones(0)
    for number in range(1, TOMBSTONES_MAX + 2):
        tombstones.make_room(number, float(number))
        tombstones.on_committed(tombstones.prepare(number, [str(number)])[0], float(number))
    assert tombstones.was_deleted("1")


@known("the other cells copy a cell's totals only every so often")
@simulated(cells=2, shards=8, tenants={str(n): TenantConfig(tokens_per_day=1) for n in range(500)})
async def test_what_was_spent_just_before_a_cell_was_lost_counts(c):
    ids = {cell_of(c, id): id for id in map(str, range(99))}
    user, opened = stoker.AsyncClient(c.sessions()[0], rng=Random(0)), None
    await user.set_tenant("a", tokens_per_month=1)
    await turn(await user.open("talker", id=ids[1], tenant="a"), "hi")
    await asyncio.sleep(10)
    with (
        c.faulty("kill", "node", [it.name for it in c.config.of_cell(1).nodes]),
        suppress(OverBudget),
    ):
        opened = await user.open("talker", id=ids[0], tenant="a")
    assert opened is None


@known("only a replay knows that a failure has been handled since the session came to rest")
@simulated(hosts=1)
async def test_a_close_during_a_stalled_replay_lists_no_handled_failure(c, endless_replays):
    await test_loose_ends.deploy(c)
    session = await c.user.open("careless", {"count": 1, "work_s": 20})
    await asyncio.sleep(300)
    await turn(session, "look")
    endless_replays.append(True)
    await crash_hosts(c)
    await asyncio.sleep(5)
    assert not (await session.close()).unhandled
