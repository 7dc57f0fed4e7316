"""What reaches a model from a remote MCP server, and what the server has to put up with."""

import asyncio
import json
import os
import signal
import sys
from contextlib import asynccontextmanager
from itertools import count

import httpx2
import mcp
import pytest
from aiohttp import web

from stoker.cluster.configuration.layout import free_port
from stoker.integrations import mcp_restarts
from stoker.integrations.mcp import (
    RECONNECTED,
    RESTARTED,
    McpServerLost,
    _Connection,
    _has_closed,
)
from tests.integrations.app import NOTES
from tests.integrations.test_mcp import serving


class Echo:
    """A server with sessions, whose tool answers with its arguments."""

    def __init__(self):
        self.sessions, self.ids, self.ran, self.gets = set(), count(), 0, 0
        self.refusal, self.tokens = (404, True), set()

    async def get(self, request):
        self.gets += 1
        return web.Response(text="retry: 1\ndata:\n\n", content_type="text/event-stream")

    async def post(self, request):
        asked = await request.json()
        self.tokens.add(request.headers.get("Authorization"))
        envelope = {"jsonrpc": "2.0", "id": asked.get("id")}
        if asked["method"] == "initialize":
            self.sessions.add(new := str(next(self.ids)))
            about = {"capabilities": {"tools": {}}, "serverInfo": {"name": "e", "version": "1"}}
            result = {"protocolVersion": "2025-06-18", **about}
            return web.json_response(envelope | {"result": result}, headers={"Mcp-Session-Id": new})
        if (session := request.headers.get("Mcp-Session-Id")) not in self.sessions:
            status, is_json = self.refusal if session else (400, True)
            error = envelope | {"error": {"code": -32000, "message": "no such session"}}
            return (
                web.json_response(error, status=status) if is_json else web.Response(status=status)
            )
        if "id" not in asked:
            return web.Response(status=202)
        if asked["method"] == "tools/list":
            return web.json_response(envelope | {"result": {"tools": []}})
        self.ran += 1
        answer = asked["params"]["arguments"]
        if answer.pop("forget", False):
            self.sessions.clear()
        status = answer.pop("status", 200)
        if status != 200:
            return web.json_response(envelope | answer, status=status)
        event = f"data: {json.dumps(envelope | answer)}\n\n"
        return web.Response(text=event, content_type="text/event-stream")


def connection_to(locate):
    members = {"_locate": staticmethod(locate), "_stateless": False}
    return type("Remote", (_Connection,), members)({})


@asynccontextmanager
async def echoing(place=str):
    echo, app = Echo(), web.Application(client_max_size=1 << 26)
    app.add_routes([web.post("/", echo.post), web.get("/", echo.get)])
    await (runner := web.AppRunner(app)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    connection = connection_to(lambda: place(f"http://127.0.0.1:{runner.addresses[0][1]}/"))

    async def call(*content, **rest):
        answer = rest if "error" in rest else {"result": {"content": content, **rest}}
        return await connection.call("echo", answer)

    try:
        yield echo, call
    finally:
        await connection.__stoker_close__()
        await runner.cleanup()


def text(words):
    return {"type": "text", "text": words}


def with_auth(url):
    return mcp.Client(url, auth=httpx2.BasicAuth("a", "b"))


async def test_structured_data_is_shown_once():
    async with echoing() as (_, call):
        for texts, data, added in [
            (["Found 2 rows"], {"rows": [1, 2]}, '\n{"rows":[1,2]}'),
            (['{"ok": 1}'], {"ok": True}, '\n{"ok":true}'),
            (["a"], {"result": ["a", "b"]}, '\n{"result":["a","b"]}'),
            ([], {"result": []}, '{"result":[]}'),
            (["Found:", '{"b": 1,\n "a": 2}'], {"a": 2, "b": 1}, ""),
            (["plain"], {"result": "plain"}, ""),
            (["1", "two"], {"result": [1, "two"]}, ""),
        ]:
            shown = await call(*map(text, texts), structuredContent=data)
            assert shown == "\n".join(texts) + added


async def test_every_other_part_is_shown_or_named():
    link = {"uri": "file:///a", "name": "a", "description": "The log"}
    async with echoing() as (_, call):
        shown = await call(
            {"type": "resource_link", **link},
            {"type": "resource", "resource": {"uri": "file:///b", "text": "bee"}},
            {"type": "resource", "resource": {"uri": "file:///c", "blob": "", "mimeType": "a/b"}},
            {"type": "audio", "data": "", "mimeType": "audio/wav"},
        )
        first, *rest = shown.splitlines()
        assert json.loads(first.removeprefix("[link: ")[:-1]) == link
        assert rest == [
            "[resource: file:///b]", "bee", "[not shown: file:///c, a/b]", "[not shown: audio/wav]"
        ]  # fmt: skip
        error = {"code": -32602, "message": "bad", "data": {"field": "day"}}
        assert await call(error=error) == 'Error: bad\n{"field":"day"}'


@pytest.mark.parametrize("place", [str, with_auth])
async def test_the_library_s_limits_of_size_and_time_do_not_apply(monkeypatch, place):
    waits, send = set(), httpx2.AsyncHTTPTransport.handle_async_request

    async def noting(self, request):
        waits.add(request.extensions["timeout"]["read"])
        return await send(self, request)

    monkeypatch.setattr(httpx2.AsyncHTTPTransport, "handle_async_request", noting)
    async with echoing(place) as (echo, call):
        assert len(await call(text("x" * 15_000_000))) == 15_000_000
        assert waits == {None}
        assert echo.tokens == {None if place is str else "Basic YTpi"}


@pytest.mark.parametrize("place", [str, with_auth])
@pytest.mark.parametrize("refusal", [(404, True), (404, False), (400, True), (410, False)])
async def test_a_call_on_an_expired_session_runs_once_on_a_new_one(place, refusal):
    async with echoing(place) as (echo, call):
        await call(text("one"))
        echo.refusal = refusal
        echo.sessions.clear()
        assert [await call(text("two")), await call(text("three"))] == [
            RECONNECTED + "two",
            "three",
        ]
        assert echo.ran == 3


async def test_a_call_that_may_have_run_is_not_repeated():
    error = {"code": -32602, "message": "bad"}
    async with echoing() as (echo, call):
        assert await call(error=error, status=400) == "Error: bad"
        with pytest.raises(McpServerLost):
            await call(error=error, forget=True)
        assert echo.ran == 2


async def test_a_local_server_that_has_exited_since_the_last_call_is_started_again(until):
    connection = connection_to(
        lambda: mcp.StdioServerParameters(command=sys.executable, args=[str(NOTES)])
    )
    os.kill(int((await connection.call("picture", {})).split()[0]), signal.SIGKILL)
    await until(lambda: _has_closed(connection._link.client.result()))
    assert await connection.call("note", {"text": "a"}) == RESTARTED + " a"
    await connection.__stoker_close__()


async def test_an_idle_session_does_not_reopen_a_stream_that_its_server_closes():
    async with echoing() as (echo, call):
        await call(text("one"))
        before = echo.gets
        await asyncio.sleep(1.2)
        assert echo.gets <= before + 1  # One may have been on its way.


async def test_connections_share_one_stream_and_all_hear_of_a_restart(monkeypatch, until):
    holders, listen = [], mcp.Client.listen

    def noting(self):
        holders.append(self)
        return listen(self)

    monkeypatch.setattr(mcp.Client, "listen", noting)
    monkeypatch.setattr(mcp_restarts, "AT_ONCE_S", 0)
    monkeypatch.setattr(mcp_restarts, "BEGIN_WITHIN_S", 60)
    monkeypatch.setattr(mcp_restarts, "CALL_WAITS_S", 60)
    port = free_port()
    first, *others = (connection_to(lambda: f"http://127.0.0.1:{port}/mcp") for _ in range(4))
    with serving(NOTES, port):
        for each in first, *others:
            await each.call("note", {"text": "a"})
        assert len(set(map(id, holders))) == 1
        await first.__stoker_close__()
        await until(lambda: len(set(map(id, holders))) == 2)
        for each in others:
            assert RECONNECTED not in await each.call("note", {"text": "b"})
        assert len(set(map(id, holders))) == 2
    with serving(NOTES, port):
        for each in others:
            await until(each._link.watch._listening.done)
        for each in others:
            assert (await each.call("note", {"text": "c"})).startswith(RECONNECTED)
    for each in others:
        await each.__stoker_close__()
