"""An HTTP request stays with one session, whatever happens to its id."""

import re

import aiohttp
import msgspec
import pytest

from stoker.api import routes
from stoker.api.budget import FREE_BYTES, Room
from stoker.host.serving.forwarding import _told
from stoker.protocol import requests as rq
from tests.api.rig import Meddling

PATH = "/v1/sessions/s"


async def test_a_stream_does_not_go_on_in_the_next_session(http, monkeypatch):
    await http.put(PATH, json={"agent": "echo"})
    await http.put(f"{PATH}/messages/1", json="first")
    page = await (await http.get(f"{PATH}/events?wait_s=30")).json()
    write, reused = routes.write, []

    async def write_slowly(*args):
        await write(*args)
        if not reused:
            reused.append(await http.delete(PATH))
            await http.put(PATH, json={"agent": "count", "args": {"to": 4}})

    monkeypatch.setattr(routes, "write", write_slowly)
    response = await http.get(f"{PATH}/stream")
    lines = re.findall(r"^(?:id|event): .*", await response.text(), re.MULTILINE)
    last_seen = f"1@{page['status']['generation']}"
    assert lines == ["event: message", f"id: {last_seen}", "event: deleted", "id: deleted"]
    assert response.headers["Stoker-Generation"] == page["status"]["generation"] != ""
    again = await http.get(f"{PATH}/stream", headers={"Last-Event-ID": "deleted"})
    assert again.status == 404


@pytest.mark.parametrize("forwarded", [False, True])
async def test_a_change_that_is_repeated_for_lack_of_room_keeps_its_session(
    rig, http, monkeypatch, forwarded
):
    opening = {"agent": "same", "args": {"value": "x" * 2 * FREE_BYTES}}
    await http.put(PATH, json=opening)
    await (await http.get(f"{PATH}?wait_s=30")).read()

    async def delete_meanwhile(request, ask):
        reply = await ask(request)
        if len(front.seen) > 1:
            return reply
        await http.delete(PATH)
        return _oversize(request, reply) if forwarded else reply

    front = Meddling(rig.host, delete_meanwhile)
    url = await rig.front(front)
    monkeypatch.setattr(Room, "try_reserve", lambda _, size: size < FREE_BYTES or front.seen[1:])
    async with aiohttp.ClientSession() as plain:
        assert (await plain.put(url + PATH, json=opening)).status == 410
    assert (await http.get(PATH)).status == 404


def _oversize(request, reply):
    return msgspec.msgpack.decode(_told(rq.Ask(1, request), reply).reply, type=rq.Oversize)
