"""The page, `stoker status` and `stoker show` name true causes, and say what they do not know."""

import asyncio
import contextlib
import time

import pytest
from playwright.async_api import expect

import stoker
from stoker import sim
from stoker.client import AsyncClient
from stoker.config import InstanceConfig
from stoker.observe.overview import Window, summarise
from stoker.protocol import requests
from tests.api import conftest, test_page
from tests.api.rig import Meddling
from tests.host.rig import Parrot
from tests.host.test_deploys import drain
from tests.observe.figures import ledger

rig, page = conftest.rig, test_page.page

app = stoker.App("page")


@app.tool
async def work(seconds: float) -> None:
    await asyncio.sleep(seconds)


@app.agent
async def job(how: str) -> None:
    await work(1)
    if how == "fail":
        raise ValueError
    if how == "sleep":
        await asyncio.sleep(20)
    elif how == "restart":
        stoker.restart("once")
    elif how == "fan":
        await asyncio.gather(*(work(1) for _ in range(300)))
    elif how == "timeout":
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(3):
                await work(600)
        await work(0)
        await stoker.receive()
    elif how == "block":
        time.sleep(60)  # noqa: ASYNC251
    elif how == "crowd":
        await asyncio.gather(*(work(600) for _ in range(100)))
    elif how == "long":
        await work(600)


def play(story):
    async def run():
        boxes = [[InstanceConfig(name=f"box-{n}")] for n in range(2)]
        async with sim.SimCluster(sim.layout("page", boxes, shards=2), app, Parrot) as c:
            c.user = c.client(timeout_s=600)
            return await story(c)

    return sim.run(run())


async def warnings_after(c, action):
    window = Window()
    window.add(await c.user.stats(), 0)
    await action
    window.add(stats := await c.user.stats(), 10)
    return summarise(stats, [ledger()], window, c.config.nodes).warnings


def test_a_cluster_whose_sessions_all_fail_does_not_look_healthy():
    async def fail(c):
        for _ in range(20):
            await c.user.open("job", {"how": "fail"})
        await asyncio.sleep(10)

    (warning,) = play(lambda c: warnings_after(c, fail(c)))
    assert "20 of the 20 sessions" in warning


def test_a_node_that_was_drained_and_removed_is_not_missed():
    async def remove(c):
        await drain(c, "instances-1")
        c.kill(c.config.nodes.pop().name)
        await asyncio.sleep(600)

    assert not play(lambda c: warnings_after(c, remove(c)))


@pytest.mark.parametrize(
    ("how", "then", "truth"),
    [
        ("sleep", "cancel", "9.0 s in 1 call of sleep"),
        ("long", "close", "A call of work was cancelled after 9.0 s"),
        ("restart", "status", "2.0 s in 2 calls of work"),
        ("fan", "result", "waiting for an instance that can serve work"),
        ("timeout", "status", "A call of work was cancelled after 3.0 s"),
    ],
)
def test_a_turn_is_blamed_on_its_true_cause(how, then, truth):
    async def story(c):
        session = await c.user.open("job", {"how": how})
        await asyncio.sleep(10)
        await getattr(session, then)()
        await asyncio.sleep(1)
        return (await session.timeline()).turn.why

    why = play(story)
    assert truth in why and "takeover" not in why and "no record" not in why


def test_a_wait_for_drained_sandboxes_is_not_blamed_on_the_network():
    async def story(c):
        for name in "box-0", "box-1":
            await drain(c, name)
        session = await c.user.open("job", {"how": "once"})
        await asyncio.sleep(7)
        await c.user.drain("box-0", undo=True)
        await session.result()
        return (await session.timeline()).turn.why

    assert "waiting for an instance that can serve work" in play(story)


def test_a_queued_call_shows_its_wait_so_far():
    async def story(c):
        session = await c.user.open("job", {"how": "crowd"})
        await asyncio.sleep(31)
        loads = [each.load for each in (await c.user.stats()).instances]
        return (await session.timeline()).turn.futures[1:], sum(load.running for load in loads)

    futures, running = play(story)
    assert 0 < running <= 16 and len(futures) == 100
    assert sum(each.split.waiting_s > 27 for each in futures) == 100 - running


async def opened(rig, *ids):
    async with AsyncClient(rig.host) as client:
        for id in ids:
            await client.open("echo", id=id)


async def test_a_list_that_is_cut_says_so(rig, page):
    await opened(rig, *(f"s{n}" for n in range(101)))
    await page.goto(f"{rig.url}/#/sessions")
    await expect(page.locator("a.id")).to_have_count(100)
    assert await page.locator("main .more, main p").count()


async def test_an_incomplete_list_is_not_shown_as_an_empty_one(rig, page):
    async def meddle(request, ask):
        missing = isinstance(request, requests.ListSessions)
        return requests.SessionList([], complete=False) if missing else await ask(request)

    await page.goto(await rig.front(Meddling(rig.host, meddle)))
    await expect(page.locator("#link")).to_have_text("Live")
    assert "No session yet." not in await page.locator("main").inner_text()


async def test_the_slowest_sessions_times_fit_a_laptop_s_window(rig, page):
    await opened(rig, id := "a-session-with-a-long-id-" * 4)
    await page.set_viewport_size({"width": 1280, "height": 800})
    await page.goto(rig.url)
    card = page.locator("section.card", has=page.get_by_role("link", name=id))
    time, outline = await card.locator("div.inline").bounding_box(), await card.bounding_box()
    assert time["x"] + time["width"] <= outline["x"] + outline["width"]


async def test_a_reused_id_does_not_show_the_last_session_s_event(rig, page):
    async with AsyncClient(rig.host) as client:
        first = await client.open("echo", id="s")
        await first.send("of the first")
        await first.next_event()
        await page.goto(f"{rig.url}/#/session/s")
        await expect(page.locator("main")).to_contain_text("of the first")
        await first.delete()
        await client.open("same", id="s")
    await expect(page.locator(".title")).to_contain_text("same")
    assert "of the first" not in await page.locator("main").inner_text()


async def test_another_session_is_not_shown_as_live_while_the_host_is_frozen(rig, page):
    asked = asyncio.Event()

    async def meddle(request, ask):
        if getattr(request, "session", "") == "second":
            asked.set()
            await asyncio.sleep(600)
        return await ask(request)

    await opened(rig, "first", "second")
    await page.goto(f"{await rig.front(Meddling(rig.host, meddle))}/#/session/first")
    await expect(page.locator("h1")).to_have_text("first")
    await page.evaluate("location.hash = '#/session/second'")
    await asked.wait()
    assert "first" not in await page.locator("main").inner_text()


def test_a_parked_sessions_finished_call_is_not_shown_as_pending():
    async def story(c):
        session = await c.user.open("job", {"how": "block"})
        await asyncio.sleep(10)
        return await session.timeline()

    timeline = play(story)
    assert timeline.status.state == "parked" and "parked" in timeline.turn.why
    assert [each.outcome for each in timeline.turn.futures] == ["ok"]
