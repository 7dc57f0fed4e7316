"""Open bugs of the frameworks' integrations and of MCP connections."""

import socket
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest

import stoker
from stoker.cluster.configuration.layout import free_port
from tests.integrations.conftest import play  # noqa: F401


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("nothing notices an agent that changes a plain global")
def test_a_global_does_not_reach_another_tenant(rehearse):
    app, heard = stoker.App("a"), []

    @app.agent
    async def chat() -> list[str]:
        heard.append(stoker.info().tenant)
        return heard

    rehearse(app, chat, tenant="acme", crash=False)
    assert "acme" not in rehearse(app, chat, tenant="zenith", crash=False).result


@known("Python has no audit event for a write to a file that is already open")
def test_a_replay_does_not_repeat_a_write_to_an_open_file(play, tmp_path):  # noqa: F811
    from tests.integrations.app import Graph, look_up

    async def main():
        file.write("a")
        await look_up("a")

    with (tmp_path / "effects").open("w") as file:
        play(Graph, main)
    assert len((tmp_path / "effects").read_text()) <= 1


@contextmanager
def serving(program, port):
    with subprocess.Popen([sys.executable, program, str(port)]) as server:
        try:
            while server.poll() is None:
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", port)) == 0:
                        break
                time.sleep(0.05)
            yield
        finally:
            server.kill()


@known("an HTTP server that keeps no sessions does not show that it has restarted")
async def test_a_remote_mcp_server_s_restart_is_told():
    from stoker.integrations.mcp import _Connection
    from tests.integrations.app import NOTES

    class Remote(_Connection):
        _locate, _stateless = staticmethod(lambda: f"http://127.0.0.1:{port}/mcp"), False

    port, connection, results = free_port(), Remote({}), []
    for text in "ab":
        with serving(NOTES, port):
            results.append(await connection.call("note", {"text": text}))
    await connection.__stoker_close__()
    assert "restarted" in results[1]
