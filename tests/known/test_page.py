"""What the page, `stoker status` and `stoker show` still say that is false."""

import asyncio
import contextlib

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


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@known("the overview counts no failures")
def test_a_cluster_whose_sessions_all_fail_does_not_look_healthy():
    async def fail(c):
        for _ in range(20):
            await c.user.open("job", {"how": "fail"})
        await asyncio.sleep(10)

    assert play(lambda c: warnings_after(c, fail(c)))


@known("a node's entry in the directory is never removed")
def test_a_node_that_was_drained_and_removed_is_not_missed():
    async def remove(c):
        await drain(c, "instances-1")
        c.kill(c.config.nodes.pop().name)
        await asyncio.sleep(600)

    assert not play(lambda c: warnings_after(c, remove(c)))


@known("time that a timeline does not explain is put down to a takeover, the network or a timer")
@pytest.mark.parametrize(
    ("how", "then", "falsehood"),
    [
        ("sleep", "cancel", "takeover"),
        ("long", "close", "takeover"),
        ("restart", "status", "takeover"),
        ("fan", "result", "takeover"),
        ("timeout", "status", "of sleep"),
    ],
)
def test_a_turn_is_blamed_on_its_true_cause(how, then, falsehood):
    async def story(c):
        session = await c.user.open("job", {"how": how})
        await asyncio.sleep(10)
        await getattr(session, then)()
        await asyncio.sleep(1)
        return (await session.timeline()).turn.why

    assert falsehood not in play(story)


@known("a call's queueing, like the warming of its context, is known only once it has ended")
def test_a_queued_call_shows_its_wait_so_far():
    async def story(c):
        for _ in range(40):
            session = await c.user.open("job", {"how": "long"})
        await asyncio.sleep(30)
        return (await session.timeline()).turn.critical

    assert play(story).waiting_s > 10


async def opened(rig, *ids):
    async with AsyncClient(rig.host) as client:
        for id in ids:
            await client.open("echo", id=id)


@known("only the order by id has a next page")
async def test_a_list_that_is_cut_says_so(rig, page):
    await opened(rig, *(f"s{n}" for n in range(101)))
    await page.goto(f"{rig.url}/#/sessions")
    await expect(page.locator("a.id")).to_have_count(100)
    assert await page.locator("main .more, main p").count()


@known("the overview ignores that its list is incomplete")
async def test_an_incomplete_list_is_not_shown_as_an_empty_one(rig, page):
    async def meddle(request, ask):
        missing = isinstance(request, requests.ListSessions)
        return requests.SessionList([], complete=False) if missing else await ask(request)

    await page.goto(await rig.front(Meddling(rig.host, meddle)))
    await expect(page.locator("#link")).to_have_text("Live")
    assert "No session yet." not in await page.locator("main").inner_text()


@known("a long id pushes the time out of its card")
async def test_the_slowest_sessions_times_fit_a_laptop_s_window(rig, page):
    await opened(rig, id := "a-session-with-a-long-id-" * 4)
    await page.set_viewport_size({"width": 1280, "height": 800})
    await page.goto(rig.url)
    card = page.locator("section.card", has=page.get_by_role("link", name=id))
    time, outline = await card.locator("div.inline").bounding_box(), await card.bounding_box()
    assert time["x"] + time["width"] <= outline["x"] + outline["width"]


@known("the page keeps the latest event by its number, whichever session had the id")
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


@known("the last view stays, marked live, until the next one loads")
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
