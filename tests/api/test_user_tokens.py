"""A user token reaches its own sessions, and nothing else."""

import asyncio
import base64
import time
from unittest.mock import patch

import aiohttp
import msgspec
import pytest
from aiohttp.test_utils import TestServer
from playwright.async_api import expect

import stoker
from examples.coding_agent.backend import site
from stoker.api import grants
from stoker.api.routes import ROUTES
from stoker.client import AsyncClient
from stoker.cluster.configuration.layout import free_port
from stoker.errors import BadRequest, Forbidden, TooLarge, Unauthorized, Unavailable
from stoker.host.serving import groups
from tests.api.rig import TENANTS, TOKENS, Proxy
from tests.api.test_access import body_of, path_of
from tests.api.test_page import MARKUP, page  # noqa: F401

ORIGIN = "https://app.test"
ALLOWED = {
    "open_session", "get_generation", "send_message", "get_questions", "answer_question",
    "get_session", "poll_events", "get_messages", "stream_events", "cancel_session",
    "close_session",
}  # fmt: skip


@pytest.fixture
async def url(rig):
    return await rig.front(tenants=TENANTS, allowed_origins=(ORIGIN,))


@pytest.fixture
async def ann(url):
    async with AsyncClient(url, token=TOKENS["ann"]) as client:
        yield client


async def user_of(client, url, **grant):
    return AsyncClient(url, token=(await client.user_token(**grant)).token)


async def test_a_user_lists_opens_watches_and_stops_its_own_sessions(url, ann):
    await ann.open("echo", id="theirs", group="u2")
    async with await user_of(ann, url, group="u1", agents=["echo"]) as user:
        session = await user.open("echo", id="mine", group="u1")
        await session.send("hello")
        assert (await anext(session.stream())).value == "hello"
        assert [(it.id, it.tenant) for it in await user.list(group="u1")] == [("u1,mine", "ann")]
        await session.cancel()
        for refused in (
            user.list(),
            user.list(group="u2"),
            user.list(group="u1", tenant="bob"),
            user.session("u2,theirs").status(),
            user.session("u1").status(),
            user.open("echo", group="u11"),
            user.open("same", group="u1"),
            user.open("echo", group="u1", keep=True),
            user.user_token(group="u1"),
        ):
            with pytest.raises(Forbidden):
                await refused


@pytest.mark.parametrize("minter", ["ann", "ops"])
@pytest.mark.parametrize("own", ["s", "other"])
async def test_every_other_route_and_session_is_refused(url, minter, own):
    async with AsyncClient(url, token=TOKENS[minter]) as client:
        await (await client.open("same", id="s")).result()
        token = (await client.user_token(session=own, agents=["same"])).token
    async with aiohttp.ClientSession(url, headers={"X-Api-Key": token}) as http:
        for route in ROUTES:
            status = (await http.request(route.method, path_of(route), **body_of(route))).status
            assert (status != 403) == (own == "s" and route.handler.__name__ in ALLOWED), route
        for path in "/metrics", "/metrics/usage", "/v1/models", "/v1/sessions?group=":
            assert (await http.get(path)).status == 403


async def test_a_group_gets_no_more_sessions_than_its_token_says(url, ann):
    async with AsyncClient(url, token=TOKENS["bob"]) as bob:
        await bob.open("echo", id="bobs", group="u1")
    async with await user_of(ann, url, group="u1", agents=["same"], sessions_max=3) as user:
        tries = [user.open("same", id=str(n), group="u1") for n in range(10)]
        outcomes = await asyncio.gather(*tries, return_exceptions=True)
        opened = [it for it in outcomes if not isinstance(it, Forbidden)]
        assert len(opened) == len(await ann.list(group="u1")) == 3
        await user.open("same", id=opened[0].id)
        await ann.session(opened[0].id).delete()
        await user.open("same", group="u1")


async def test_a_group_is_not_counted_while_a_takeover_has_read_only_part_of_it(rig, until):
    shard = rig.host._rt.shards[0]
    await until(lambda: shard.backlog.known)
    with patch.object(shard.backlog, "known", False), pytest.raises(Unavailable):
        groups.require_room(shard, "u1,new", "ann", 3)
    groups.require_room(shard, "u1,new", "ann", 3)


async def test_a_user_names_only_its_own_files_and_the_templates(url, ann):
    grant = {"group": "u1", "agents": ["same", "echo"], "templates": ["web"]}
    async with await user_of(ann, url, **grant) as user:
        session, asking = await user.open("echo", group="u1"), await ann.open("survey", group="u1")
        question = await asking.next_event()
        for id in "u1,a", "web":
            await session.send(stoker.Checkpoint(id, "main"))
        for id in "u2,a", "web2", "u1,a,b":
            value = [{"deep": {"name": "main", "session": id, "path": "a"}}]
            for refused in (
                session.send(value),
                user.open("same", {"value": value}, group="u1"),
                user.session(asking.id).answer(question, value),
            ):
                with pytest.raises(Forbidden, match="files"):
                    await refused
        with pytest.raises(TooLarge):
            await session.send("x" * grants.BODY_BYTES_MAX)


async def test_a_changed_token_is_refused(url, ann):
    token = (await ann.user_token(group="u1")).token
    claims, mac = grants.claims_in(token), token.rpartition(".")[2]
    replace = msgspec.structs.replace
    changed = [
        replace(claims, tenant="bob"),
        replace(claims, tenant="nobody"),
        replace(claims, expires_at=claims.expires_at + 1),
        replace(claims, grant=grants.Grant("u2")),
    ]
    said = [base64.urlsafe_b64encode(msgspec.msgpack.encode(it)).decode() for it in changed]
    forged = [f"stu_{it.rstrip('=')}.{mac}" for it in said]
    for wrong in *forged, token[:-2], token + "A", token.partition(".")[0], "stu_", "stu_é.é":
        async with AsyncClient(url, token=wrong) as user:
            with pytest.raises(Unauthorized):
                await user.list(group="u1")


@pytest.mark.parametrize("ending", ["time", "revocation"])
async def test_a_token_ends_with_its_streams(rig, url, ann, ending, monkeypatch):
    session = await ann.open("echo", id="s")
    async with await user_of(ann, url, session="s", ttl_s=100) as user:
        events = user.session("s").stream()
        await session.send(1)
        assert (await anext(events)).value == 1
        if ending == "time":
            late = type("Clock", (), {"time": staticmethod(lambda: time.time() + 101)})
            monkeypatch.setattr("stoker.settings.time", late)
        else:
            del rig.ctx.tenants.verify.__self__.by_digest[TENANTS["ann"].token_sha256]
        async with AsyncClient(rig.host) as inside:
            await inside.session("s").send("secret")
        for refused in anext(events), user.session("s").status():
            with pytest.raises(Unauthorized):
                await refused


@pytest.mark.parametrize(
    "grant",
    [{}, {"group": "a", "session": "b"}, {"group": "a,b"}, {"group": "a", "ttl_s": 1e9},
     {"group": "a", "agents": "echo"}, {"group": "a", "sessions_max": 0}],
)  # fmt: skip
async def test_a_bad_grant_is_refused(ann, grant):
    with pytest.raises(BadRequest):
        await ann.user_token(**grant)


@pytest.mark.parametrize("origin", [ORIGIN, "https://app.test.example", "null"])
async def test_only_the_allowed_origins_may_read_replies(url, ann, origin):
    await (await ann.open("same", {"value": "x" * 100_000}, id="s")).result()
    async with aiohttp.ClientSession(url, headers={"Origin": origin}) as http:
        responses = [await http.options("/v1/sessions/s"), await http.get("/v1/sessions/s")]
        for path in "s", "s/generation", "s/stream", "none":
            headers = {"X-Api-Key": TOKENS["ann"]}
            responses.append(await http.get(f"/v1/sessions/{path}", headers=headers))
    statuses = [204 if origin == ORIGIN else 401, 401, 200, 200, 200, 404]
    assert [it.status for it in responses] == statuses
    told = {it.headers.get("Access-Control-Allow-Origin") for it in responses}
    assert told == {ORIGIN if origin == ORIGIN else None}


async def test_the_example_page_works_with_only_a_users_token(rig, page):  # noqa: F811
    port, proxy = free_port(), Proxy()
    url = await rig.front(tenants=TENANTS, allowed_origins=(f"http://127.0.0.1:{port}",))
    async with (
        AsyncClient(url, token=TOKENS["ann"]) as ann,
        TestServer(site(ann, await proxy.start(rig, url), "u1"), port=port) as server,
    ):
        await ann.open("echo", id="theirs", group="u2")
        await page.goto(str(server.make_url("/")))
        await page.wait_for_function("document.querySelector('form').onsubmit !== null")
        await page.get_by_label("Request").fill(MARKUP)
        await page.get_by_role("button", name="Send").click()
        await expect(page.locator("#chats a")).to_have_text([MARKUP[:40]])
        await expect(page.locator("#live")).to_contain_text("0 1 2 3")
        await page.reload()
        for _ in range(3):
            await expect(page.locator("#live")).to_contain_text("0 1 2 3")
            shown = len((await page.locator("#live").inner_text()).split())
            proxy.reset_connections()
            await expect(page.locator("#live")).to_contain_text(f" {shown + 5}")
        label, *lines = (await page.locator("#live").inner_text()).split()
        assert label == "dev:" and lines == [*map(str, range(len(lines)))]
        await page.get_by_role("button", name="Stop").click()
        await page.get_by_role("button", name="Yes").click()
        await expect(page.locator("#events pre").last).to_have_text(MARKUP)
        await expect(page.locator("#live")).to_be_empty()
        await page.evaluate("location.hash = 'u2,theirs'")
        await expect(page.locator("#error")).to_contain_text("not for that session")
