"""The page, in a real browser."""

import re
import shutil

import pytest
from playwright.async_api import async_playwright, expect

from stoker.client import AsyncClient
from stoker.protocol import requests
from stoker.protocol.outcomes import OutcomeStatus, Timing
from stoker.protocol.signals import Load
from tests.api.rig import TENANTS, TOKENS, Meddling
from tests.needs import cannot_run
from tests.observe.figures import healthy

CHROMIUM = (
    shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
)
MARKUP = '<img src="x" onerror="document.title = 1"><b>bold</b>'

expect.set_options(timeout=60_000)


@pytest.fixture
async def page():
    if not CHROMIUM:
        cannot_run("needs `chromium` on the PATH")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page, troubles = await browser.new_page(viewport={"width": 1400, "height": 900}), []
        page.on("pageerror", troubles.append)
        page.on("console", lambda line: "Security Policy" in line.text and troubles.append(line))
        page.on("request", lambda sent: "//127.0.0.1:" in sent.url or troubles.append(sent))
        yield page
        await browser.close()
    assert troubles == []


async def test_from_the_overview_to_why_a_session_is_slow(rig, page):
    async with AsyncClient(rig.url) as client:
        await client.open("team", {"naps": [[0.01], [0.01, 600]]}, id="slow:one@here")
        await client.open("echo", id="idle")
    await page.goto(rig.url)
    await expect(page.locator("h1")).to_have_text("counter")
    await expect(page.locator(".squares .square")).to_have_count(3)
    await page.locator('[data-instance="box-1"]').hover()
    await expect(page.locator("#tip")).to_contain_text("box-1")
    await page.get_by_role("link", name="slow:one@here").click()
    await expect(page.locator(".why")).to_contain_text(re.compile(r"nap has been with box-\d"))
    await expect(page.locator("svg.timeline text.strong")).to_have_text(
        ["root agent", "worker 0.1"]
    )
    await page.get_by_role("link", name="Sessions", exact=True).click()
    await page.get_by_role("link", name="waiting").click()
    await expect(page.locator("a.id")).to_have_text(["idle"])


async def test_a_users_text_stays_text(rig, page):
    async with AsyncClient(rig.url) as client:
        await client.open("fail", {"message": MARKUP}, id="failed")
        await client.open("same", {"value": MARKUP}, id="done")
    for id in ("failed", "done"):
        await page.goto(f"{rig.url}/#/session/{id}")
        await expect(page.locator("h1")).to_have_text(id)
        await expect(page.locator("main")).to_contain_text(MARKUP)
        assert await page.locator("main img").count() == 0
    await page.goto(f"{rig.url}/#/session/failed")
    await expect(page.locator("main")).to_contain_text("Latest eventnumber 1about to fail")
    await page.get_by_label("Session id").fill("<b>ghost")
    await page.keyboard.press("Enter")
    await expect(page.locator("main")).to_contain_text("'<b>ghost' is not one")


async def test_a_token_is_asked_for_and_a_tenant_gets_its_own_sessions(rig, page):
    async with AsyncClient(rig.host) as client:
        for tenant in ("ann", "bob"):
            await client.open("echo", id=f"of-{tenant}", tenant=tenant)
    await page.goto(await rig.front(tenants=TENANTS))
    for token in ("wrong", TOKENS["ann"]):
        await page.get_by_label("Bearer token").fill(token)
        await page.keyboard.press("Enter")
        if token == "wrong":
            await expect(page.locator("#refusal")).to_contain_text("not known")
    await expect(page.locator("a.id")).to_have_text(["of-ann"])
    assert TOKENS["ann"] not in page.url


async def test_a_full_fleet_its_warning_and_a_host_that_goes_away(rig, page):
    stats = healthy(models=400, sandboxes=250)
    for instance in stats.instances[:400]:
        instance.load = Load("", hit_rate_predicted=0.9, hit_rate_observed=0.4)

    async def meddle(request, ask):
        return stats if isinstance(request, requests.ReadStats) else await ask(request)

    await page.goto(await rig.front(Meddling(rig.host, meddle), nodes=[]))
    await expect(page.locator(".squares .square")).to_have_count(650)
    await expect(page.get_by_role("alert")).to_contain_text("predicts 90% cache hits")
    await page.get_by_role("link", name="Misses").click()
    await expect(page.locator('[data-instance="m-0"]')).to_have_attribute(
        "style", re.compile("100%")
    )
    rig.tasks[-1].cancel()
    await expect(page.locator("#link")).to_contain_text("Out of date")


async def test_a_long_timeline_marks_moves_and_retries_and_zooms(rig, page):
    async with AsyncClient(rig.host) as client:
        await client.open("echo", id="s")

    async def meddle(request, ask):
        timeline = await ask(request)
        timeline.spans = [
            requests.Span(
                "0", n, "tool", "grep", (n - 1,), n, n + 0.9, n + 1, OutcomeStatus.OK, timing
            )
            for n in range(10_000)
            for timing in [Timing("box", 0.2, 0.7, 0.1, moves=int(n == 7), attempts=1 + (n == 9))]
        ]
        for span in timeline.spans:
            span.cause, timeline.began_at = span.index - 1, 0.0
        return timeline

    await page.goto(f"{await rig.front(Meddling(rig.host, meddle))}/#/session/s")
    chart = page.locator("svg.timeline")
    for mark in ("move", "retry"):
        await expect(chart.locator(f"path.{mark}")).to_have_attribute("d", re.compile("^M[^M]+$"))
    assert await chart.locator("*").count() < 100
    box = await chart.bounding_box()
    await page.mouse.move(box["x"] + 500, box["y"] + 36)
    await expect(page.locator("#tip")).to_contain_text("recomputing")
    await page.mouse.down()
    await page.mouse.move(box["x"] + 520, box["y"] + 36, steps=3)
    await page.mouse.up()
    await expect(chart.locator("path.move")).to_have_attribute("d", "")
    await page.get_by_role("button", name="Show the whole turn").click()
    await expect(chart.locator("path.move")).to_have_attribute("d", re.compile("M"))


async def test_a_page_from_another_origin_cannot_close_a_session(rig, page):
    async with AsyncClient(rig.url) as client:
        session = await client.open("echo", id="s")
        await page.goto(f"{await rig.front()}/health")
        close = "url => fetch(url, {method: 'POST', mode: 'no-cors'}).catch(() => null)"
        async with page.expect_request("**/close"):
            await page.evaluate(close, f"{rig.url}/v1/sessions/s/close")
        assert (await session.status()).state != "closed"


async def test_live_text_is_shown_until_an_event_replaces_it(rig, page):
    async with AsyncClient(rig.url) as client:
        session = await client.open("printer", {"lines": 5, "width": 1, "pause": True}, id="s")
        async with page.expect_response("**/stream?*"):
            await page.goto(f"{rig.url}/#/session/s?live")
        await session.send(1)
        await expect(page.locator("pre", has_text="0")).to_contain_text(["0 1 2 3 4"])
        await session.send(2)
        await expect(page.get_by_text("No call has any now.")).to_be_visible()
