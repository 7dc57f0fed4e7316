import asyncio
import json
import socket
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import mcp
import pytest
from mcp_types.version import LATEST_MODERN_VERSION

import stoker
from stoker.cluster.configuration.layout import free_port
from stoker.integrations import mcp_restarts
from stoker.integrations.mcp import RECONNECTED, RESTARTED, _Connection, mcp_server
from stoker.testing import tool_call
from stoker.testing.clock import living_children
from tests.integrations.app import FRAMEWORKS, NOTES, Sdk, notes


@pytest.mark.parametrize("kind", FRAMEWORKS)
def test_a_framework_can_be_given_a_server_s_tools(play, kind):
    async def main():
        tools = map(kind.integration.tool, (await notes.connect()).values())
        return await kind(kind.model, [*tools]).ask("?")

    session = play(kind, main, [tool_call("note", text="hello"), "done"], tenant="acme")
    assert (session.result, session.requests[1].text) == ("done", "acme hello")
    assert "Add a note" in str(session.requests[0].options["tools"])


def test_a_server_must_be_chosen_by_tenant_or_declared_common(play):
    with pytest.raises(stoker.ConfigError, match="tenants_share"):
        mcp_server(stoker.App("a"))(lambda: "unused")

    async def main():
        await notes.connect(tenant="another")

    with pytest.raises(stoker.CallFailed, match="session's own"):
        _ = play(Sdk, main).result


def test_a_server_that_cannot_start_says_why(rehearse, tmp_path):
    app = stoker.App("a")

    @mcp_server(app, tenants_share=True)
    def absent():
        return mcp.StdioServerParameters(command=str(tmp_path / "absent"))

    @app.agent
    async def main() -> None:
        await absent.connect()

    with pytest.raises(stoker.CallFailed, match="absent failed: FileNotFoundError"):
        _ = rehearse(app, main).result


def test_a_rehearsal_restarts_the_server_and_leaves_none_running(play):
    async def main():
        note = (await notes.connect())["note"]
        return [await note(text="a"), await note(text="b")]

    before = living_children()
    with play(Sdk, main) as session:
        assert session.result == ["default a", RESTARTED + "default b"]
    assert living_children() <= before


def test_a_server_s_own_errors_are_results_and_it_keeps_its_memory(play):
    async def main():
        note = (await notes.connect())["note"]
        return [await note(text=text) for text in ("a", "-32603", "-32000", "-32001", "b")]

    with play(Sdk, main, crash=False) as session:
        assert session.result[1:] == ["Error: out of stock"] * 3 + ["default a b"]


BARE_SERVER = """
import json, sys
def page(*names, **rest):
    schemas = dict.fromkeys(["inputSchema", "outputSchema"], {"type": "object"})
    return {"tools": [{"name": each, **schemas} for each in names], **rest}
for asked in map(json.loads, sys.stdin):
    given = asked.get("params") or {}
    if given.get("name") == "die":
        sys.exit("cannot log in with " + sys.argv[1])
    about = {"capabilities": {"tools": {}}, "serverInfo": {"name": "bare", "version": "1"}}
    result = {
        "initialize": {"protocolVersion": "2025-06-18", **about},
        "tools/list": page("last") if "cursor" in given else page("die", "pay", nextCursor=""),
        "tools/call": {"content": [{"type": "text", "text": "declined"}], "isError": True},
    }.get(asked["method"])
    result = given.get("arguments", {}).get("answer", result)
    if result == "half an emoji":
        result = {"content": [{"type": "text", "text": chr(0xD83D)}]}
    answer = {"result": result} if result else {"error": {"code": -32601, "message": "no"}}
    if "id" in asked:
        print(json.dumps({"jsonrpc": "2.0", "id": asked["id"], **answer}), flush=True)
"""


@pytest.fixture
def on_bare_server(rehearse):
    app = stoker.App("a")

    @mcp_server(app, tenants_share=True)
    def bare():
        return mcp.StdioServerParameters(command=sys.executable, args=["-c", BARE_SERVER, "s3cret"])

    def run(use):
        async def main():
            return await use(await bare.connect())

        with rehearse(app, app.agent(main), crash=False) as session:
            return session.result

    return run


def test_an_empty_cursor_leads_to_a_page(on_bare_server):
    async def use(tools):
        return list(tools)

    assert on_bare_server(use) == ["die", "pay", "last"]


def test_a_restart_after_the_first_call_is_told_and_hides_no_error(on_bare_server):
    async def use(tools):
        with suppress(stoker.CallFailed):
            await tools["die"]()
        return await tools["pay"]()

    assert on_bare_server(use) == f"Error: {RESTARTED}declined"


def test_an_answer_that_is_no_error_is_never_shown_as_one(on_bare_server):
    async def use(tools):
        paid = {"type": "text", "text": "paid"}
        off_schema = await tools["pay"](answer={"content": [paid]})
        with pytest.raises(stoker.CallFailed, match="McpServerLost"):
            await tools["pay"](answer={"content": [paid, {"type": "hologram"}]})
        with pytest.raises(stoker.CallFailed, match="McpServerLost"):
            await tools["pay"](answer="half an emoji")
        return off_schema

    assert on_bare_server(use) == "paid"


def test_a_server_s_output_is_logged_and_not_stored(on_bare_server, capfd):
    async def use(tools):
        await tools["die"]()

    with pytest.raises(stoker.CallFailed, match="McpServerLost") as raised:
        on_bare_server(use)
    assert "s3cret" not in raised.value.message + raised.value.traceback
    assert "cannot log in" in capfd.readouterr().err


class Shop(BaseHTTPRequestHandler):
    """Answers a tool's call with the next of its server's `faults`, while there are any."""

    def do_POST(self):
        asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        about = {"capabilities": {"tools": {}}, "serverInfo": {"name": "shop", "version": "1"}}
        result = {
            "initialize": {"protocolVersion": "2025-06-18", **about},
            "tools/list": {"tools": [{"name": "pay", "inputSchema": {"type": "object"}}]},
            "tools/call": {"content": [{"type": "text", "text": "receipt"}]},
        }.get(asked["method"])
        answer = {"result": result} if result else {"error": {"code": -32601, "message": "no"}}
        status, kind = 200 if "id" in asked else 202, "application/json"
        body = json.dumps({"jsonrpc": "2.0", "id": asked.get("id"), **answer})
        if asked["method"] == "tools/call" and self.server.faults:
            status, kind, body = self.server.faults.pop()
        self.wfile.write(f"HTTP/1.0 {status} X\r\nContent-Type: {kind}\r\n\r\n{body}".encode())


@pytest.mark.parametrize(
    "fault",
    [
        (503, "text/plain", "upstream unavailable"),
        (404, "text/plain", "no route"),
        (202, "text/plain", ""),
        (200, "text/html", "Down for maintenance"),
        (200, "text/event-stream", ""),
        (200, "text/event-stream", "data: {\n\n"),
        (200, "application/json", '{"jsonrpc":'),
    ],
)
def test_a_call_that_the_server_did_not_answer_is_retried(rehearse, fault):
    app = stoker.App("a")

    @mcp_server(app, retries=1, stateless=True, tenants_share=True)
    def shop():
        return f"http://127.0.0.1:{server.server_port}/mcp"

    @app.agent
    async def main() -> str:
        return await (await shop.connect())["pay"]()

    with ThreadingHTTPServer(("127.0.0.1", 0), Shop) as server:
        server.faults = [fault]
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            with rehearse(app, main, crash=False) as session:
                assert (session.result, server.faults) == ("receipt", [])
        finally:
            server.shutdown()


@contextmanager
def serving(program, port):
    with subprocess.Popen([sys.executable, program, str(port)]) as server:
        try:
            while server.poll() is None:
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", port)) == 0:
                        break
                time.sleep(0.05)
            yield server
        finally:
            server.kill()


@pytest.mark.parametrize("stop", [subprocess.Popen.kill, subprocess.Popen.terminate])
async def test_a_remote_server_can_stop_and_its_restart_is_told_once(monkeypatch, until, stop):
    class Remote(_Connection):
        _locate, _stateless = staticmethod(lambda: f"http://127.0.0.1:{port}/mcp"), False

    monkeypatch.setattr(mcp_restarts, "RENEW_AFTER_S", 0.2)
    monkeypatch.setattr(mcp_restarts, "BEGIN_WITHIN_S", 60)
    monkeypatch.setattr(mcp_restarts, "CALL_WAITS_S", 60)
    port, connection, results = free_port(), Remote({}), []
    for texts in "ab", "cd":
        with serving(NOTES, port) as server:
            for text in texts:
                results.append(await connection.call("note", {"text": text}))
                await asyncio.sleep(0.3)
            stop(server)
            await until(lambda: server.poll() is not None)
            await until(connection._link.watch._listening.done)
    await connection.__stoker_close__()
    assert results == [" a", " a b", RECONNECTED + " c", " c d"]


async def test_a_call_does_not_wait_for_a_stream_that_never_begins(monkeypatch):
    monkeypatch.setattr(mcp_restarts, "BEGIN_WITHIN_S", 3600)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        watch = mcp_restarts.RestartWatch(f"http://127.0.0.1:{silent.getsockname()[1]}/mcp")
        await asyncio.wait_for(watch.before_call(LATEST_MODERN_VERSION), 30)
        assert not watch._listening.done() and not await watch.was_cut(LATEST_MODERN_VERSION)
        watch.stop()
        await asyncio.wait([watch._listening])
