"""Open bugs of the frameworks' integrations and of MCP connections."""

import threading
from http.server import ThreadingHTTPServer

import pytest
from pydantic import BaseModel, PrivateAttr

from tests.integrations.conftest import play  # noqa: F401
from tests.integrations.test_hooks import hooked, setting


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("Python has no audit event for a write to a file that is already open")
def test_a_replay_does_not_repeat_a_write_to_an_open_file(play, tmp_path):  # noqa: F811
    from tests.integrations.app import Graph, look_up

    async def main():
        file.write("a")
        await look_up("a")

    with (tmp_path / "effects").open("w") as file:
        play(Graph, main)
    assert len((tmp_path / "effects").read_text()) <= 1


@known("such a server answers after a restart exactly as it did before")
async def test_the_restart_of_a_remote_mcp_server_with_no_session_and_no_stream_is_told():
    from stoker.integrations.mcp import _Connection
    from tests.integrations.test_mcp import Shop

    class Remote(_Connection):
        _locate, _stateless = staticmethod(lambda: f"http://127.0.0.1:{port}/mcp"), False

    port, connection, results = 0, Remote({}), []
    for _ in range(2):
        with ThreadingHTTPServer(("127.0.0.1", port), Shop) as server:
            port, server.faults = server.server_port, []
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
            try:
                results.append(await connection.call("pay", {}))
            finally:
                server.shutdown()
    await connection.__stoker_close__()
    assert "restarted" in results[1]


class Flagged(BaseModel):
    amount: int
    _done: threading.Event = PrivateAttr(default_factory=threading.Event)


def flag(it: Flagged) -> str:
    return f"{it.amount} {it._done.is_set()}"


@known("nothing shows whether the inside of a client or the like has changed")
def test_a_hooks_change_inside_a_private_event_arrives_or_is_refused(rehearse):
    session = hooked(rehearse, flag, {"it": {"amount": 1}}, lambda given: given["it"]._done.set())
    assert "flag" not in session.calls or session.requests[1].text == "1 True"


@known("it cannot be sent, and a new one could lack what the hook has done to it")
def test_a_hook_can_change_a_field_beside_a_private_event(rehearse):
    assert "flag" in hooked(rehearse, flag, {"it": {"amount": 1}}, setting("it", amount=2)).calls
