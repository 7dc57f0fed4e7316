"""An HTTP request stays with one session, whatever happens to its id."""

import re

import aiohttp
import msgspec
import pytest

from stoker.api import viewers
from stoker.api.budget import FREE_BYTES, Reservation
from stoker.host.serving.forwarding import _told
from stoker.protocol import requests as rq
from tests.api.rig import Meddling

PATH = "/v1/sessions/s"


async def fresh(http, path=PATH):
    reply = await (await http.get(f"{path}/generation?opening=1")).json()
    return f"?generation={reply['generation']}"


async def test_a_stream_does_not_go_on_in_the_next_session(http, monkeypatch):
    await http.put(PATH, json={"agent": "echo"})
    await http.put(f"{PATH}/messages/1", json="first")
    page = await (await http.get(f"{PATH}/events?wait_s=30")).json()
    write, reused = viewers.write, []

    async def write_slowly(*args):
        await write(*args)
        if not reused:
            reused.append(await http.delete(PATH))
            await http.put(PATH + await fresh(http), json={"agent": "count", "args": {"to": 4}})

    monkeypatch.setattr(viewers, "write", write_slowly)
    response = await http.get(f"{PATH}/stream")
    lines = re.findall(r"^(?:id|event): .*", await response.text(), re.MULTILINE)
    last_seen = f"1@{page['status']['generation']}@{page['events'][0]['at']}"
    assert lines == ["event: message", f"id: {last_seen}", "event: deleted", "id: deleted"]
    assert response.headers["Stoker-Generation"] == page["status"]["generation"] != ""
    for id, status in [("deleted", 404), (last_seen, 404), ("1", 428), ("0", 200), ("1@x", 400)]:
        assert (await http.get(f"{PATH}/stream", headers={"Last-Event-ID": id})).status == status
    assert (await http.get(f"{PATH}/events?after=1")).status == 428
    ids = re.findall(r"^id: (.*)", await (await http.get(f"{PATH}/stream")).text(), re.MULTILINE)
    resumed = await http.get(f"{PATH}/stream", headers={"Last-Event-ID": ids[1]})
    assert re.findall(r"^id: (.*)", await resumed.text(), re.MULTILINE) == ids[2:] != []


@pytest.mark.parametrize("path", [PATH, "/v1/sessions/chat:own"])
@pytest.mark.parametrize(
    "line", ["PUT /messages/1", "POST /cancel", "POST /close", "POST /resume", "DELETE "]
)
async def test_a_change_to_a_reused_id_must_name_its_generation(http, path, line):
    (method, rest), opening = line.split(" "), {"agent": "echo"}
    assert (await http.put(path, json=opening)).status == (await http.delete(path)).status == 200
    refusal = await http.put(path, json=opening)
    assert refusal.status == 428 and "generation?opening=1" in await refusal.text()
    query = await fresh(http, path)
    assert (await http.put(path + query, json=opening)).status == 200
    body = "late" if method == "PUT" else None
    assert (await http.request(method, path + rest, json=body)).status == 428
    status = await (await http.get(path)).json()
    assert (status["state"], status["events"]) in [("waiting", 0), ("working", 0)]
    assert (await http.request(method, path + rest + query, json=body)).status == 200


async def test_a_deletion_stops_an_opening_that_has_yet_to_land(http):
    earlier, query, opening = await fresh(http), await fresh(http), {"agent": "echo"}
    assert (await http.delete(PATH + query)).status == 404
    statuses = [(await http.put(PATH + each, json=opening)).status for each in (query, earlier, "")]
    assert statuses == [410, 410, 428]
    later = await fresh(http)
    assert (await http.delete(PATH + query)).status == 404  # A late copy stops nothing more.
    assert (await http.put(PATH + later, json=opening)).status == 200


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
    monkeypatch.setattr(
        Reservation, "try_reserve", lambda _, size: size < FREE_BYTES or front.seen[1:]
    )
    async with aiohttp.ClientSession() as plain:
        assert (await plain.put(url + PATH, json=opening)).status == 410
    assert (await http.get(PATH)).status == 404


def _oversize(request, reply):
    return msgspec.msgpack.decode(_told(rq.Forwarded(1, request), reply).reply, type=rq.Oversize)
