"""A viewer gets every word of an attempt once, whenever it comes and whatever fails."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest

import stoker
from stoker.host.core import live
from stoker.host.standby import choice
from stoker.protocol import operations as op
from stoker.protocol import requests as rq
from tests.cells.test_tokens import OPERATORS, endings, send
from tests.host.rig import crash_hosts
from tests.host.test_deposed import id_on
from tests.live.rig import WORD_S, Viewer, reply_to, simulated

MIXED = [[40, 6, 60, 3, 30], [100, 30], [5] * 20]


def client_at(c, *hosts):
    return stoker.AsyncClient([c.sessions()[int(name[-1])] for name in hosts], timeout_s=60)


async def watched(c, counts, through=("host-1",), **options):
    """A session of host-0 that has just begun, and a viewer at other hosts."""
    session = await c.user.open("team", {"counts": counts}, id=id_on(c, "host-0"))
    viewer = Viewer(client_at(c, *through).session(session.id), **options)
    await asyncio.sleep(0.5)
    await session.send(True)
    return session, viewer


@simulated(hosts=3)
async def test_text_comes_as_it_is_made_and_needs_no_request(c):
    _, viewer = await watched(c, [[100]])
    await asyncio.sleep(1)
    asked, ask = [], c.hosts["host-0"]._router.answer
    c.hosts["host-0"]._router.answer = lambda request: asked.append(request) or ask(request)
    await asyncio.sleep(40 * WORD_S)
    assert 55 <= len(viewer.texts["0.1.0"].split()) <= 60 and not asked
    await viewer.has_every_word_once()


@simulated(hosts=3)
async def test_a_late_viewer_gets_the_calls_under_way_from_their_start(c):
    session = await c.user.open("team", {"counts": [[5, 200], [100]]}, stream=True)
    await asyncio.sleep(2 * live.LINGER_S)
    await session.send(True)
    await asyncio.sleep(3)
    assert not any(completion.is_watched() for _, completion in c.requests)
    viewer = Viewer(session)
    await asyncio.sleep(0.2)
    assert sorted(text[:16] for text in viewer.texts.values()) == [
        "m0-1-0 m0-1-1 m0",
        "m1-0-0 m1-0-1 m1",
    ]
    await viewer.task
    assert sorted(viewer.texts.values()) == viewer.event.value[1:] and len(c.requests) == 3


@pytest.mark.parametrize("quiet_s", [0, 700])
@pytest.mark.parametrize("calls", [1, 40])
@simulated(hosts=1)
async def test_a_first_viewer_sees_the_replies_that_began_unwatched(c, quiet_s, calls):
    session = await c.user.open("team", {"counts": [[100]] * calls})
    await session.send(True)
    await session.next_event()
    await asyncio.sleep(quiet_s)
    await session.send(True)
    await asyncio.sleep(2)
    running = len(c.requests) - calls
    viewer = Viewer(session)
    await asyncio.sleep(0.2)
    assert len(viewer.texts) == running and running >= min(calls, 33)
    await viewer.has_every_word_once()
    assert len(c.requests) == 2 * calls


@simulated(hosts=1, stream_unwatched=False)
async def test_a_reply_that_was_not_streamed_comes_whole_and_is_not_made_again(c):
    session = await c.user.open("team", {"counts": [[60]]})
    await session.send(True)
    await asyncio.sleep(1)
    await Viewer(session).has_every_word_once()
    assert [completion.on_text for _, completion in c.requests] == [None]


@simulated(hosts=3, stream_unwatched=False)
async def test_a_session_that_expects_a_viewer_is_streamed_for_as_long_as_it_works(c):
    session = await c.user.open("team", {"counts": [[int(50 / WORD_S), 400]]})
    await session.send(True, stream=True)
    await asyncio.sleep(60)
    viewer = Viewer(session)
    await asyncio.sleep(0.2)
    assert viewer.texts["0.1.1"].startswith("m0-1-0 ") and len(c.requests) == 2


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_busy_cell_streams_from_its_first_viewer_on_until_it_has_long_had_none(
    hosts, monkeypatch
):
    monkeypatch.setattr(live, "FEW_STEPS", 0)
    monkeypatch.setattr(live, "VIEWED_S", 100)

    @simulated(hosts=hosts)
    async def play(c):
        async def streamed():
            c.requests.clear()
            for tenant in "abcdef":
                session = await c.user.open("team", {"counts": [[1]]}, tenant=tenant)
                await session.send(True)
                await session.next_event()
            return {completion.on_text is not None for _, completion in c.requests}

        assert await streamed() == {False}
        viewer = Viewer(await c.user.open("team", {"counts": []}))
        await asyncio.sleep(1)
        viewer.task.cancel()
        assert await streamed() == {True}
        await crash_hosts(c)
        assert await streamed() == {True}
        await asyncio.sleep(100)
        assert await streamed() == {False}

    play()


@simulated(hosts=1)
async def test_a_session_that_nobody_watches_leaves_no_text_on_its_host(c):
    session = await c.user.open("team", {"counts": [[5, 5]]})
    await session.send(True)
    await session.next_event()
    assert not c.hosts["host-0"]._rt.live.audiences


@simulated(hosts=3)
async def test_each_viewer_chooses_its_agents(c):
    session, by_label = await watched(c, [[20], [20], [20]], agents=["m0"])
    by_path = Viewer(session, agents=["0.2"])
    await asyncio.gather(by_label.task, by_path.task)
    assert by_label.texts == {"0.1.0": reply_to("m0-0- 20")}
    assert by_path.texts == {"0.2.0": reply_to("m1-0- 20")}
    watching = {prompt[:2]: completion.is_watched() for prompt, completion in c.requests}
    assert watching == {"m0": True, "m1": True, "m2": False}


@simulated(hosts=3)
async def test_a_late_viewer_gets_a_tools_output_from_its_start(c):
    session = await c.user.open("builder", {"lines": 100})
    await session.send(True)
    await asyncio.sleep(2)
    await (viewer := Viewer(session)).task
    assert viewer.texts == {"0.1": reply_to("line 100")} and viewer.pieces[0].tool == "build"


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("fault", ["kill owner", "drain owner", "kill front", "kill both"])
@simulated(hosts=4)
async def test_every_word_comes_once_through_a_fault(c, fault, seed):
    through = ("host-0", "host-2") if fault == "kill both" else ("host-1", "host-2")
    _, viewer = await watched(c, MIXED, through)
    await asyncio.sleep(0.9 + 0.417 * seed)
    if fault == "drain owner":
        await c.hosts["host-3"].ask(rq.Drain("host-0"))
    else:
        c.kill("host-1" if fault == "kill front" else "host-0")
    await viewer.has_every_word_once()


@pytest.mark.parametrize("seed", range(10))
@simulated(hosts=3)
async def test_every_word_comes_once_though_messages_are_lost_repeated_and_late(c, seed):
    _, viewer = await watched(c, MIXED)
    c.weather.loss = c.weather.duplication = c.weather.reordering = 0.05
    c.weather.copying = True
    await viewer.task
    # Enough losses make a host send a call again. Only such a call may start over.
    asked = Counter(reply_to(prompt) for prompt, _ in c.requests)
    starts = Counter(viewer.texts[piece.future] for piece in viewer.pieces if not piece.offset)
    assert sorted(viewer.texts.values()) == sorted(viewer.event.value) and starts <= asked


@simulated(hosts=3)
async def test_a_call_that_runs_again_starts_over(c):
    _, viewer = await watched(c, [[100]])
    await asyncio.sleep(2)
    nodes = [node.name for node in c.config.nodes if node.role == "instances"]
    await c.fault("kill", "instances", nodes, 0.5)
    await viewer.task
    assert list(viewer.texts.values()) == viewer.event.value and viewer.restarts == 1


@simulated(hosts=3)
async def test_a_crowd_of_viewers_all_get_the_text_as_it_is_made(c):
    session = await c.user.open("team", {"counts": [[60]]})
    viewers = [Viewer(c.user.session(session.id)) for _ in range(300)]
    await asyncio.sleep(1)
    await session.send(True)
    await asyncio.sleep(2)
    assert min(len(viewer.texts["0.1.0"].split()) for viewer in viewers) > 30
    await asyncio.gather(*(viewer.has_every_word_once() for viewer in viewers))


@simulated(hosts=3)
async def test_an_agent_keeps_what_was_shown_before_a_stop_and_replays_it(c):
    session = await c.user.open("stoppable", {"count": 200})
    viewer = Viewer(session)
    await session.send(True)
    await asyncio.sleep(2)
    await session.send(True)
    await viewer.task
    (shown,) = viewer.texts.values()
    assert viewer.event.value == [shown, "cancelled"] and 35 < len(shown.split()) < 45
    await crash_hosts(c)
    await session.send(True)
    assert (await session.next_event()).value == [shown, "cancelled"]


@simulated(hosts=1)
async def test_a_call_that_nobody_watched_leaves_no_partial_reply(c):
    session = await c.user.open("stoppable", {"count": 200})
    await session.send(True)
    await asyncio.sleep(2)
    await session.send(True)
    assert (await session.next_event()).value == ["", "cancelled"]


@endings
@pytest.mark.parametrize("name", ["host-0", "host-1"])
@pytest.mark.parametrize("telling", ["is refused", "hangs", "works"])
@pytest.mark.parametrize("reads", ["work", "hang"])
@simulated(hosts=2, shards=1, tenants=OPERATORS)
async def test_no_text_follows_the_end_of_a_viewers_token(c, change, name, telling, reads):
    """Whether or not the session's owner can be told, or can read the ledger itself."""
    session, pushed = await c.user.open("team", {"counts": [[400]]}), []
    reading = rq.ReadEvents(session.id, None, 0, 30, "", listener=pushed.append)
    poll = asyncio.create_task(send(c.hosts[name], "ended", reading))
    await session.send(True)
    await asyncio.sleep(2)
    other, owner = sorted(c.hosts.values(), key=lambda host: 0 in host.shards)
    answer, refresh, healed = owner._operations.answer, owner._membership.refresh, asyncio.Event()

    async def be_told(request):
        if telling == "is refused":
            raise stoker.Unavailable("not now")
        if telling == "hangs":
            await healed.wait()
        return await answer(request)

    async def read():
        if reads == "hang":
            await healed.wait()
        await refresh()

    owner._operations.answer, owner._membership.refresh = be_told, read
    await send(other, "kept", op.SetTenant("ended", op.TenantChange(**change)))
    count = len(pushed)
    await asyncio.sleep(1)
    healed.set()
    with pytest.raises(stoker.Unauthorized):
        await asyncio.wait_for(poll, 1)
    assert len(pushed) == count > 20


@simulated(hosts=1, tenants=OPERATORS)
async def test_live_text_needs_few_reads_of_the_ledger(c):
    host, session = c.hosts["host-0"], await c.user.open("team", {"counts": [[400]]})
    reading = rq.ReadEvents(session.id, None, 0, 30, "", listener=(pushed := []).append)
    poll = asyncio.create_task(send(host, "ended", reading))
    await session.send(True)
    with patch.object(host._authority, "_read", wraps=host._authority._read) as read:
        await asyncio.sleep(10)
    poll.cancel()
    assert len(pushed) > 190 and read.call_count <= 51


@pytest.mark.parametrize("ms", range(0, 24, 2))
@pytest.mark.parametrize("fault", ["kill", "drain"])
@simulated(hosts=3)
async def test_a_reply_that_ends_just_as_its_shard_moves_is_shown_whole(c, fault, ms):
    """Each member ends with its only reply, and takes its journal with it."""
    _, viewer = await watched(c, [[20], [21], [22], [40]])
    await asyncio.sleep(20 * WORD_S + ms / 1000)
    if fault == "drain":
        await c.hosts["host-2"].ask(rq.Drain("host-0"))
    else:
        c.kill("host-0")
    await viewer.has_every_word_once()


@pytest.mark.parametrize("seed", range(3))
@simulated(hosts=3)
async def test_a_stop_that_reaches_a_new_owner_before_the_viewer_keeps_the_text(c, seed):
    session = await c.user.open("stoppable", {"count": 200}, id=id_on(c, "host-0"))
    viewer = Viewer(session)
    await session.send(True)
    await asyncio.sleep(2)
    viewer.task.cancel()
    c.kill("host-0")
    await session.send(True)
    assert (await session.next_event()).value[0].startswith(viewer.texts["0.1"])


@simulated(hosts=3)
async def test_a_tool_that_ends_in_a_takeover_is_shown_whole(c):
    session = await c.user.open("builder", {"lines": 40}, id=id_on(c, "host-0"))
    viewer = Viewer(session)
    await session.send(True)
    await asyncio.sleep(35 * WORD_S)
    c.kill("host-0")
    await viewer.task
    assert viewer.texts["0.1"] == reply_to("line 40")


@simulated(hosts=3)
async def test_a_stop_keeps_the_text_though_its_host_dies_as_it_cancels(c):
    session = await c.user.open("stoppable", {"count": 200}, id=id_on(c, "host-0"))
    viewer = Viewer(session)
    await session.send(True)
    await asyncio.sleep(2)
    c.hosts["host-0"]._rt._core._calls._withdraw = lambda *_: None
    await session.send(True)
    await asyncio.sleep(0.1)
    c.kill("host-0")
    await viewer.task
    assert viewer.event.value[0]


@simulated(hosts=3)
async def test_a_host_times_each_turn_s_first_token_unless_its_viewer_came_late(c):
    _, viewer = await watched(c, [[20, 20], [20]])
    await viewer.has_every_word_once()
    session = await c.user.open("team", {"counts": [[200]]}, id=id_on(c, "host-1"), stream=True)
    await session.send(True)
    await asyncio.sleep(live.LINGER_S + 2)
    await Viewer(session).has_every_word_once()
    first = c.hosts["host-0"].stats().first_tokens_s
    assert sum(first.counts) == 1 and WORD_S < first.total < 0.25
    assert c.hosts["host-1"].stats().first_tokens_s.total < 0.25


async def resume_after_a_takeover(c, counts, away_s, before_the_kill=None):
    """What a viewer gets that leaves as the turn begins, and returns once the host has changed."""
    session = await c.user.open("team", {"counts": counts}, id=id_on(c, "host-0"))
    first = Viewer(session)
    await asyncio.sleep(0.5)
    await session.send(True)
    await asyncio.sleep(0.5)
    first.task.cancel()
    await asyncio.sleep(away_s)
    if before_the_kill:
        await before_the_kill(c)
    c.kill("host-0")
    await asyncio.sleep(3)
    pieces = []
    async for item in c.user.session(session.id).stream(text_after=session.text_cursor):
        if not isinstance(item, stoker.Provisional):
            break
        pieces.append(item)
    return pieces


@simulated(hosts=3)
async def test_a_reply_that_is_recovered_after_a_takeover_has_its_label(c):
    pieces = await resume_after_a_takeover(c, [[20], [200]], away_s=2)
    if not (labels := {it.label for it in pieces if it.future == "0.1.0"}):
        pytest.fail("the reply was not recovered")
    assert labels == {"m0"}


@pytest.mark.parametrize("dear_s", [0.0, 1e9], ids=["a standby has a copy", "it has none"])
@simulated(hosts=3)
async def test_a_resumed_viewer_gets_the_replies_of_agents_that_ended_before_a_takeover(
    c, monkeypatch, dear_s
):
    monkeypatch.setattr(choice, "DEAR_S", dear_s)
    pieces = await resume_after_a_takeover(c, [[20, 20], [40] * 12], away_s=18)
    if not any(it.future == "0.2.1" for it in pieces):
        pytest.fail("not even the working agent's replies were recovered")
    assert any(it.future == "0.1.1" for it in pieces)


async def compact(c):
    for manager in c.hosts["host-0"]._owned_shards.managers.values():
        manager.compact_soon()
    await asyncio.sleep(2)


@pytest.mark.parametrize("dear_s", [0.0, 1e9], ids=["a standby has a copy", "it has none"])
@pytest.mark.parametrize("away_s", [0.8, 5], ids=["before its agent's end", "after it"])
@simulated(hosts=3)
async def test_a_resumed_viewer_gets_a_reply_that_was_compacted(c, monkeypatch, dear_s, away_s):
    monkeypatch.setattr(choice, "DEAR_S", dear_s)
    pieces = await resume_after_a_takeover(c, [[20, 20], [40] * 12], away_s, compact)
    first = [it for it in pieces if it.future == "0.1.0"]
    assert first and first[-1].text.endswith("m0-0-19 ") and first[-1].label == "m0"
    assert "".join(it.text for it in pieces if it.future == "0.1.1") == reply_to("m0-1- 20")
