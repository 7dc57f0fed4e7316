"""A tool that works on a sandbox works in a rehearsal."""

import asyncio
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

import stoker

app = stoker.App("real")


@app.tool(timeout=30)
def own_loop() -> int:
    return asyncio.run(asyncio.sleep(0, 3))


@app.tool(timeout=30)
async def polling() -> int:
    process = subprocess.Popen("sleep 0.5; exit 3", shell=True)  # noqa: ASYNC220
    while process.poll() is None:  # noqa: ASYNC110
        await asyncio.sleep(0.2)
    await asyncio.sleep(20)
    return process.returncode


@app.agent
async def use(tool: str) -> int:
    return await {"own_loop": own_loop, "polling": polling}[tool]()


@pytest.mark.parametrize("tool", ["own_loop", "polling"])
def test_a_tool_can_run_a_loop_or_poll_a_process(rehearse, tool):
    assert rehearse(app, use, {"tool": tool}).result == 3


class Empty(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.send_response(204)
        self.end_headers()


@pytest.fixture
def port():
    with ThreadingHTTPServer(("127.0.0.1", 0), Empty) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server.server_port
        server.shutdown()


class Streams:
    """A client that goes on reading while it is idle, as those of databases do."""

    ends = None

    async def get(self, url):
        self.ends = self.ends or await asyncio.open_connection("127.0.0.1", httpx.URL(url).port)
        self.ends[1].write(b"GET / HTTP/1.1\r\n\r\n")
        return httpx.Response(int((await self.ends[0].readuntil(b"\r\n\r\n")).split()[1]))

    async def aclose(self):
        self.ends[1].close()
        await self.ends[1].wait_closed()


@app.agent
async def reminder() -> str:
    try:
        return await asyncio.wait_for(stoker.receive(str), 60)
    except TimeoutError:
        return "late"


@pytest.mark.parametrize("kind", [httpx.AsyncClient, Streams])
def test_a_client_s_connection_serves_one_rehearsal_after_another(rehearse, port, kind):
    client = kind()

    async def fetch():
        return (await client.get(f"http://127.0.0.1:{port}")).status_code

    async def close():
        return await client.aclose() or 0

    def run(tool):
        with rehearse(app, use, {"tool": "polling"}, tools={"polling": tool}) as session:
            return session.result, session.elapsed_s

    assert run(fetch)[0] == run(fetch)[0] == 204
    assert run(lambda: asyncio.sleep(20, 1)) == (1, 20)  # Real time would not be exact.
    assert run(fetch)[0] == 204
    run(close)


def test_open_rehearsals_have_their_own_clocks_and_tasks(rehearse):
    one, other, closed = (rehearse(app, reminder) for _ in range(3))
    closed.close()
    one.advance(100)
    assert (one.result, other.state, other.elapsed_s) == ("late", "waiting", 0)
    other.cancel()
    assert other.state == "cancelled"
