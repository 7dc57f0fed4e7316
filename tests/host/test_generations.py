"""Nothing that began with one session goes on with the next session of its id."""

import asyncio

import pytest

from stoker.errors import GenerationRequired, Gone, NotFound, Refused, Unavailable
from stoker.host.core.sessions import SessionHandler
from stoker.host.serving.admission import AdmissionControl
from stoker.host.serving.service import SessionService, ShardMoved
from stoker.host.shards import tombstones
from stoker.host.storage import chunks
from stoker.protocol import requests as rq
from stoker.protocol.sharding import shard_of
from tests.host.rig import crash_hosts, reach, reach_state, simulated, stored, turn

ONE = {"hosts": 1, "shards": 1}


def host(c):
    return c.hosts["host-0"]


def shard(c):
    return host(c)._rt.shards[0]


async def reuse(c, agent="mirror"):
    await c.user.session("s").delete()
    return await c.user.open(agent, {}, id="s")


def lose_the_answer(monkeypatch, wanted, meanwhile):
    """The first such request is served, and then routed again, as when its shard has moved."""
    serve, lost = SessionService.serve, []

    async def losing(self, manager, request):
        if lost or not wanted(request):
            return await serve(self, manager, request)
        lost.append(request)
        await serve(self, manager, request)
        await meanwhile()
        raise ShardMoved("the answer was lost")

    monkeypatch.setattr(SessionService, "serve", losing)


@pytest.mark.parametrize("kind", [rq.Describe, rq.ReadEvents])
@simulated(**ONE)
async def test_a_long_poll_stays_with_its_session(c, monkeypatch, kind):
    await c.user.open("mirror", {}, id="s")
    lose_the_answer(monkeypatch, lambda r: getattr(r, "wait_s", 0), lambda: reuse(c, "once"))
    with pytest.raises(NotFound):
        await host(c).ask(kind("s", None, wait_s=2))


@simulated(**ONE)
async def test_one_plain_request_deletes_one_session(c, monkeypatch):
    await c.user.open("mirror", {}, id="s")
    lose_the_answer(
        monkeypatch, lambda r: isinstance(r, rq.Close), lambda: c.user.open("mirror", {}, id="s")
    )
    with pytest.raises(NotFound):
        await host(c).ask(rq.Close("s", None, delete=True))
    assert await turn(c.user.session("s"), "alive") == "alive"


@simulated(**ONE)
async def test_one_plain_request_opens_one_session(c, monkeypatch):
    async def read_and_delete():
        await c.user.session("s").result()
        await c.user.session("s").delete()

    lose_the_answer(monkeypatch, lambda r: isinstance(r, rq.Open), read_and_delete)
    with pytest.raises(Gone):
        await host(c).ask(rq.Open("s", "default", "once", b"{}"))
    assert c.runs["began once"] == 1


async def forget_deletions(c, monkeypatch):
    monkeypatch.setattr(tombstones, "KEPT_S", 0)
    monkeypatch.setattr(tombstones, "TOMBSTONES_MAX", 2)
    await c.user.open("mirror", {}, id="s")
    old = c.user.session("s")
    await old.send("pin")
    await reuse(c)
    for _ in range(3):
        await (await c.user.open("mirror", {})).delete()
    return old


@simulated(**ONE)
async def test_a_try_that_was_given_up_is_stopped_after_any_number_of_deletions(c, monkeypatch):
    await forget_deletions(c, monkeypatch)
    rq.CALLER_WAITS.set(lambda: False)
    with pytest.raises(Unavailable, match="has left"):
        await host(c).ask(rq.Close("s", None, delete=True))


@pytest.mark.parametrize("old_row", [False, True])
@simulated(**ONE)
async def test_a_session_out_of_memory_is_not_taken_for_an_earlier_one(c, monkeypatch, old_row):
    old = await forget_deletions(c, monkeypatch)
    await reach(lambda: "s" in shard(c).rows, within_s=300)
    if old_row:
        shard(c).rows["s"].generation = ""
    with pytest.raises(NotFound):
        await old.status()
    assert ("s" in shard(c).sessions) == old_row


@simulated(**ONE)
async def test_the_alarm_of_a_deleted_session_does_not_ring(c):
    await c.user.open("sleeper", {"seconds": 1000}, id="s")
    await reach(lambda: "s" in shard(c).alarms, within_s=300)
    await c.user.session("s").delete()
    assert not shard(c).alarms


@simulated(**ONE)
async def test_an_alarm_that_has_rung_leaves_the_next_session_alone(c):
    opening = asyncio.create_task(host(c).ask(rq.Open("s", "default", "once", b"{}")))
    while "s" not in shard(c).sessions:  # noqa: ASYNC110
        await asyncio.sleep(0.0001)
    assert not shard(c).sessions["s"].opened
    await host(c)._owned_shards.managers[0]._wake("s")
    await opening
    assert await c.user.session("s").result() == "once@1"


@pytest.mark.parametrize("method", ["advance", "wake"])
@simulated(**ONE)
async def test_a_session_that_breaks_an_invariant_is_parked_alone(
    c, monkeypatch, internal_errors, method
):
    broken, other = [await c.user.open("mirror", {}, id=id) for id in ("broken", "other")]
    sound = getattr(SessionHandler, method)

    def breaking(self, session, *args, **kwargs):
        assert session.id != "broken" or session.parked
        sound(self, session, *args, **kwargs)

    with monkeypatch.context() as patch:
        patch.setattr(SessionHandler, method, breaking)
        await broken.send("kept")
        assert await turn(other, "before") == "before"
        await crash_hosts(c)  # Its next owner meets the same bug.
        assert await turn(other, "after") == "after"
        await reach_state(broken, "parked")
    assert internal_errors and all("in breaking" in each for each in internal_errors)
    internal_errors.clear()
    await broken.resume()
    assert (await broken.next_event()).value == "kept"


@simulated(**ONE)
async def test_a_sleeper_that_cannot_be_read_does_not_end_its_host(c, monkeypatch):
    sleeper = await c.user.open("sleeper", {"seconds": 400}, id="s")
    await reach(lambda: "s" in shard(c).alarms, within_s=300)
    with monkeypatch.context() as patch:
        patch.setattr(chunks, "unpacking", lambda *_: 1 / 0)
        await asyncio.sleep(400)
        assert await (await c.user.open("once", {})).result() == "once@1"
    await reach(lambda: c.runs["ended awake"])
    assert await sleeper.result() >= 400


@pytest.mark.parametrize("crash", [0, 2, 5])
@simulated()
async def test_an_open_waits_in_line_through_a_takeover_and_many_deletions(c, monkeypatch, crash):
    def refuse_once(*_, **__):
        monkeypatch.setattr(AdmissionControl, "admit", lambda *_, **__: 0.0)
        raise Refused("full", 60)

    monkeypatch.setattr(tombstones, "TOMBSTONES_MAX", 2)
    monkeypatch.setattr(AdmissionControl, "admit", refuse_once)
    opening = asyncio.create_task(c.user.open("once", id="s"))
    await asyncio.sleep(1)
    shards = c.config.shards
    other = next(id for id in map(str, range(99)) if shard_of(id, shards) == shard_of("s", shards))
    for deleted in range(6):
        if deleted == crash:
            await crash_hosts(c)
        await (await c.user.open("once", id=other)).delete()
    assert not opening.done()
    assert (await (await opening).result()).startswith("once")


@simulated(**ONE)
async def test_a_plain_request_is_refused_for_a_day_and_through_a_takeover(c, monkeypatch):
    opening = rq.Open("s", "default", "once", b"{}")
    await host(c).ask(opening)
    await c.user.session("s").result()
    await c.user.session("s").delete()
    await crash_hosts(c)
    await asyncio.sleep(2 * tombstones.KEPT_S)
    await (await c.user.open("mirror", {})).delete()
    with pytest.raises(GenerationRequired):
        await host(c).ask(opening)
    assert c.runs["began once"] == 1
    monkeypatch.setattr(tombstones, "DAY_S", tombstones.KEPT_S)
    await (await c.user.open("mirror", {})).delete()
    await host(c).ask(opening)


@simulated(**ONE)
async def test_a_tombstone_holds_for_its_tenant_and_for_an_operator_who_names_none(c):
    await (await c.user.open("mirror", {}, id="s", tenant="ann")).delete()
    await host(c).ask(rq.Open("s", "bob", "mirror", b"{}"))
    await host(c).ask(rq.Send("s", "bob", "1", b'"hello"'))
    with pytest.raises(GenerationRequired):
        await host(c).ask(rq.Close("s", None, delete=True))


@pytest.mark.parametrize("delay_ms", range(0, 60, 4))
@simulated(**ONE)
async def test_no_session_outlives_a_deletion_that_races_its_opening(c, delay_ms):
    await (await c.user.open("once", {})).result()
    named = {"generation": (await host(c).ask(rq.ReadGeneration("s", "default", True))).generation}

    async def open_late():
        await asyncio.sleep(delay_ms / 1000)
        await host(c).ask(rq.Open("s", "default", "mirror", b"{}", **named))

    deleting = host(c).ask(rq.Close("s", "default", delete=True, **named))
    await asyncio.gather(deleting, open_late(), return_exceptions=True)
    with pytest.raises(NotFound):
        await c.user.session("s").status()


@simulated(**ONE)
async def test_tombstones_take_few_keys_and_leave_an_idle_shard_after_a_day(c, monkeypatch):
    openings = [rq.Open(f"s{n}", "default", "mirror", b"{}") for n in range(20)]
    for opening in openings:
        await host(c).ask(opening)
        await c.user.session(opening.session).delete()
    await asyncio.sleep(130)
    assert len(stored(c, b"deleted/")) <= 2 * tombstones.PACKED_MIN
    await crash_hosts(c)
    await asyncio.sleep(5)
    for opening in openings:
        with pytest.raises(GenerationRequired):
            await host(c).ask(opening)
    await (await c.user.open("mirror", {})).delete()
    monkeypatch.setattr(tombstones, "DAY_S", 100)
    await asyncio.sleep(200)
    assert len(stored(c, b"deleted/")) == 1
