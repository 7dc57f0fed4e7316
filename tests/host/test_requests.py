"""Opening, sending, cancelling and closing, as a client sees them."""

import asyncio
from unittest.mock import Mock

import pytest

import stoker
from stoker import limits
from stoker.client import SessionFailed
from stoker.host.serving import overview
from stoker.protocol import requests as rq
from tests.host.rig import crash_hosts, reach, reach_state, simulated, turn


@simulated()
async def test_opening_again_is_the_same_session(c):
    opens = [c.client(f"c{n}").open("once", {"seconds": 1}, id="s") for n in range(4)]
    sessions = await asyncio.gather(*opens)
    assert await sessions[0].result() == "once@1"
    await crash_hosts(c)
    assert await (await c.user.open("once", {"seconds": 1}, id="s")).result() == "once@1"
    assert c.runs["began once"] == 1
    with pytest.raises(stoker.Conflict):
        await c.user.open("once", {"seconds": 2}, id="s")


@simulated()
async def test_a_repeated_message_is_one_turn_even_after_eviction_and_the_end(c):
    s = await c.user.open("talker", {"shed": True})
    await asyncio.gather(*(s.send("a", id="m1") for _ in range(3)))
    await asyncio.sleep(200)
    await s.send("a", id="m1")
    await crash_hosts(c)
    await s.send("a", id="m1")
    await s.send("bye", id="m2")
    assert await s.result() == 1
    await s.send("bye", id="m2")
    with pytest.raises(stoker.Conflict):
        await s.send("late")


@simulated()
async def test_queued_messages_keep_their_order_through_crashes_and_restarts(c):
    s = await c.user.open("talker", {"shed": True})
    for n in range(20):
        await s.send(str(n))
        if n % 7 == 3:
            await crash_hosts(c)
    events = [await s.next_event() for _ in range(20)]
    assert [(e.seq, e.value) for e in events] == [(n + 1, f"2:{n}@1") for n in range(20)]


@simulated()
async def test_no_message_is_lost_to_a_receive_that_times_out(c):
    s = await c.user.open("impatient", {"patience_s": 0.004})
    for n in range(150):
        await s.send(n)
        await asyncio.sleep(n % 11 / 1000)
    assert [(await s.next_event()).value for _ in range(150)] == list(range(150))


@simulated()
async def test_bad_requests_are_refused_and_harm_nothing(c):
    with pytest.raises(stoker.NotFound, match="no agent"):
        await c.user.open("nobody", {})
    with pytest.raises(stoker.BadRequest, match="seconds"):
        await c.user.open("once", {"seconds": "soon"})
    with pytest.raises(stoker.NotFound):
        await c.user.session("absent").send("hello")
    s = await c.user.open("talker", {}, id="s")
    with pytest.raises(stoker.BadRequest):
        await s.send(5)
    assert await turn(s, "fine") == "2:fine@1"


@pytest.mark.parametrize(
    "args", [b'{"shed":1e999}', b'{"a":' + b"[" * 5000 + b"]" * 5000 + b"}"], ids=["huge", "deep"]
)
@simulated()
async def test_opening_again_with_unreadable_arguments_is_refused(c, args):
    await c.user.open("talker", {}, id="s", tenant="t")
    for host in c.sessions():
        with pytest.raises((stoker.Conflict, stoker.BadRequest)):
            await host.ask(rq.Open("s", "t", "talker", args))


@simulated()
async def test_a_tenant_finds_only_its_own_sessions(c):
    await c.user.open("mirror", {}, id="s", tenant="ours")
    theirs = c.user.session("s", tenant="theirs")
    for request in (theirs.status, theirs.cancel, theirs.close, lambda: theirs.send(1)):
        with pytest.raises(stoker.NotFound):
            await request()


@pytest.mark.parametrize("crash", [False, True])
@simulated()
async def test_cancelling_stops_the_tool_and_lets_every_agent_clean_up(c, crash):
    s = await c.user.open("tidy", {"depth": 2})
    await reach(lambda: c.runs["began long"])
    await s.cancel()
    if crash:
        await crash_hosts(c)
    await reach_state(s, "cancelled")
    await asyncio.sleep(700)
    assert [c.runs[f"ended tidy {n}"] for n in range(3)] == [1, 1, 1]
    assert (c.runs["began long"], c.runs["ended long"]) == (1, 0)


@pytest.mark.parametrize("delay_ms", range(0, 12, 2))
@simulated()
async def test_a_cancellation_is_not_lost_to_a_restart(c, delay_ms):
    s = await c.user.open("impatient", {"patience_s": 0.001})
    await asyncio.sleep(delay_ms / 1000)
    await s.cancel()
    await reach_state(s, "cancelled", within_s=5)


@pytest.mark.parametrize("ending", ["cancel", "close"])
@simulated()
async def test_a_wide_fan_out_can_be_ended_while_it_is_still_starting(c, monkeypatch, ending):
    monkeypatch.setattr("stoker.host.core.agents.LAUNCHES_MAX", 2)
    for delay_ms in (0, 3, 10, 30, 60):
        s = await c.user.open("restless", {"width": 150})
        await asyncio.sleep(delay_ms / 1000)
        await getattr(s, ending)()
        await reach_state(s, "cancelled" if ending == "cancel" else "closed")


@simulated()
async def test_closing_runs_no_more_of_the_session_s_code(c):
    s = await c.user.open("tidy", {"depth": 2})
    await reach(lambda: c.runs["began long"])
    await s.close()
    await crash_hosts(c)
    await asyncio.sleep(700)
    assert (await s.status()).state == "closed"
    assert +c.runs == {"began long": 1}


@simulated()
async def test_an_evicted_session_can_be_cancelled_and_closed(c):
    first, second = [await c.user.open("mirror", {}) for _ in range(2)]
    await reach(lambda: c.counters()["sessions_evicted"] == 2, within_s=300)
    await first.cancel()
    await second.close()
    await reach_state(first, "cancelled")
    await reach_state(second, "closed")


@pytest.mark.parametrize(
    ("agent", "args", "words", "attempts"),
    [
        ("retrying", {"failures": 3}, "flake", 3),
        ("retrying", {"failures": 0, "seconds": 60}, "Timeout", 3),
        ("nested", {}, "AGENT_DEPTH_MAX", 0),
        ("lost", {}, "nowhere", 0),
    ],
)
@simulated()
async def test_a_failure_reaches_the_client_with_its_cause(c, agent, args, words, attempts):
    s = await c.user.open(agent, args)
    with pytest.raises(SessionFailed, match=words):
        await s.result()
    assert list(c.runs.values()) == ([attempts] if attempts else [])


@simulated()
async def test_retries_share_one_idempotency_key(c):
    assert await (await c.user.open("retrying", {"failures": 2})).result() == "worked"
    assert list(c.runs.values()) == [3]


@simulated()
async def test_the_inbox_has_a_limit(c):
    s = await c.user.open("sleeper", {"seconds": 3000})
    await asyncio.gather(*(s.send(n) for n in range(limits.INBOX_MESSAGES_MAX)))
    with pytest.raises(stoker.TooLarge, match="unread"):
        await s.send("one more")


@simulated()
async def test_a_session_that_outgrows_its_limit_fails_alone(c, monkeypatch):
    monkeypatch.setattr("stoker.host.core.proposals.SESSION_BYTES_MAX", 100_000)
    neighbour, s = await c.user.open("mirror", {}), await c.user.open("hoarder", {"size": 30_000})
    with pytest.raises(SessionFailed, match="TooLarge"):
        await s.result()
    assert c.runs["ended hoard"] == 4 and await turn(neighbour, 1) == 1


@simulated()
async def test_a_result_past_the_limit_fails_at_once(c):
    s = await c.user.open("once", {"size": limits.VALUE_BYTES_MAX + 2})
    with pytest.raises(SessionFailed, match="VALUE_BYTES_MAX"):
        await s.result()
    assert c.runs["began once"] == 1


@pytest.mark.parametrize("limit", [1, 7, 39, 40, 100])
@simulated(hosts=3, shards=6)
async def test_a_page_that_takes_several_rounds_skips_and_repeats_nothing(c, limit, monkeypatch):
    monkeypatch.setattr("stoker.host.serving.router.LIST_ROUND_SESSIONS", 3)
    ids = sorted([(await c.user.open("mirror")).id for _ in range(41)])
    page = await c.hosts["host-0"].ask(rq.ListSessions(after=ids[0], limit=limit))
    assert page.complete and [status.id for status in page.sessions] == ids[1 : 1 + limit]


@simulated(hosts=3, shards=6)
async def test_a_round_of_a_listing_advances_by_what_all_the_hosts_sent(c, monkeypatch):
    monkeypatch.setattr("stoker.host.serving.router.LIST_ROUND_SESSIONS", 20)
    monkeypatch.setattr(overview, "list_sessions", scan := Mock(wraps=overview.list_sessions))
    await asyncio.sleep(30)  # Until the hosts have shared the shards out.
    for number in range(240):
        await c.user.open("mirror", id=f"s{number}")
    assert len((await c.hosts["host-0"].ask(rq.ListSessions(limit=1000))).sessions) == 240
    rounds = scan.call_count / 3
    assert 1 < rounds <= 240 / (2 * 20)
