"""The API as curl sees it."""

import asyncio
import io
import re
import socket
from contextlib import suppress

import aiohttp
import jsonschema
import pytest
from openapi_spec_validator import validate
from prometheus_client.parser import text_string_to_metric_families

from stoker.api.routes import ROUTES
from stoker.client import AsyncClient
from stoker.config import split_address
from stoker.errors import Refused
from stoker.limits import MIB, VALUE_BYTES_MAX
from tests.api.rig import TENANTS, TOKENS, Meddling

JSON = {"Content-Type": "application/json"}


async def problem(response):
    error = (await response.json())["error"]
    return response.status, error["code"], error["message"]


async def test_values_are_raw_json_in_and_out(http):
    body = '{\n "agent": "same",\n "args": {"value": [1, {"a": "é\\n"}, null]}\n}'
    assert (await http.put("/v1/sessions/s", data=body, headers=JSON)).status == 200
    status = await (await http.get("/v1/sessions/s?wait_s=30")).json()
    assert (status["state"], status["result"]) == ("done", [1, {"a": "é\n"}, None])


async def test_last_event_id_wins_over_the_query(http):
    await http.put("/v1/sessions/s", json={"agent": "count", "args": {"to": 4}})
    response = await http.get("/v1/sessions/s/stream?after=1", headers={"Last-Event-ID": "2"})
    assert response.content_type == "text/event-stream"
    lines = re.findall(r"^(?:id|event): .*", await response.text(), re.MULTILINE)
    events = (await (await http.get("/v1/sessions/s/events?after=2")).json())["events"]
    three, four = (f"@{response.headers['Stoker-Generation']}@{it['at']}" for it in events)
    assert lines == [
        "event: message",
        f"id: 3{three}",
        "event: message",
        f"id: 4{four}",
        "event: end",
    ]


async def test_a_quiet_stream_carries_heartbeats(http, monkeypatch):
    monkeypatch.setattr("stoker.api.streams.HEARTBEAT_S", 0.01)
    await http.put("/v1/sessions/s", json={"agent": "echo"})
    async with http.get("/v1/sessions/s/stream") as response:
        assert await response.content.readexactly(9) == b":\n\n" * 3


async def test_a_refusal_says_when_to_return(rig):
    async def shut(request, ask):
        raise Refused("the cluster is full", 2.25, "ticket-1")

    async with aiohttp.ClientSession(await rig.front(Meddling(rig.host, shut))) as http:
        response = await http.put("/v1/sessions/s", json={"agent": "same"})
        assert (response.status, response.headers["Retry-After"]) == (429, "3")
        error = (await response.json())["error"]
    assert (error["retry_after_s"], error["ticket"]) == (2.25, "ticket-1")


def nested(depth):
    return b'{"agent":"same","args":{"value":%b}}' % (b"[" * depth + b"]" * depth)


BAD_OPENINGS = {
    "cut short": (b'{"agent": "same"', 400, "not valid JSON"),
    "empty": (b"", 400, "not valid JSON"),
    "not UTF-8": (b'{"agent":"same","args":{"value":"\xff"}}', 400, "not valid JSON"),
    "no agent": (b"{}", 400, "`agent`"),
    "a misspelt key": (b'{"agent":"same","arguments":{}}', 400, "`arguments`"),
    "a list of arguments": (b'{"agent":"same","args":[1]}', 400, "must be an object"),
    "an unknown agent": (b'{"agent":"nobody"}', 404, "nobody"),
    "an unknown argument": (b'{"agent":"same","args":{"valeu":1}}', 400, "valeu"),
    "just too deep": (nested(64), 413, "64 levels"),
    "far too deep": (nested(500_000), 413, "64 levels"),
    "too large": (b'"%b"' % (b"x" * (VALUE_BYTES_MAX + MIB)), 413, "16 MiB"),
}


@pytest.mark.parametrize("case", BAD_OPENINGS)
async def test_a_bad_body_is_named_and_opens_nothing(http, case):
    body, expected_status, cause = BAD_OPENINGS[case]
    response = await http.put("/v1/sessions/s", data=io.BytesIO(body), headers=JSON)
    status, _, message = await problem(response)
    assert status == expected_status
    assert cause in message
    assert (await http.get("/v1/sessions/s")).status == 404


async def test_the_deepest_allowed_value_is_served(http):
    await http.put("/v1/sessions/s", data=nested(63), headers=JSON)
    assert (await (await http.get("/v1/sessions/s?wait_s=30")).json())["state"] == "done"


async def test_a_body_of_no_stated_length_is_cut_off_at_the_limit(http):
    async def endless():
        for _ in range(VALUE_BYTES_MAX // MIB + 1):
            yield b" " * MIB

    assert (await http.put("/v1/sessions/s", data=endless(), headers=JSON)).status == 413


@pytest.mark.parametrize(
    ("method", "path", "status", "cause"),
    [
        ("GET", "/v1/sessions/s?wait_s=61", 400, "wait_s"),
        ("GET", "/v1/sessions/s?wait_s=nan", 400, "wait_s"),
        ("GET", "/v1/sessions/s/events?after=-1", 400, "after"),
        ("GET", "/v1/sessions?limit=5001", 400, "limit"),
        ("GET", "/v1/sessions?status=done", 400, "status"),
        ("GET", "/v1/sessions/a%20b", 400, "session id"),
        ("GET", "/v1/sessions/s/stream", 404, "no session"),
        ("GET", "/v2/sessions", 404, "openapi.json"),
        ("POST", "/v1/sessions/s", 405, "PUT"),
    ],
)
async def test_a_bad_address_is_named(http, method, path, status, cause):
    found, _, message = await problem(await http.request(method, path))
    assert found == status
    assert cause in message


async def test_a_stalled_upload_is_refused(http, monkeypatch):
    async def stalling():
        yield b'{"agent":'
        await asyncio.Future()

    monkeypatch.setattr("stoker.api.budget.STALL_S", 0.05)
    response = await http.put("/v1/sessions/s", data=stalling(), headers=JSON)
    assert "stalled" in (await problem(response))[2]


@pytest.mark.parametrize("route", ["stream", "events"])
async def test_a_reader_that_takes_nothing_is_dropped(rig, http, monkeypatch, until, route):
    async with AsyncClient(rig.host) as client:
        session = await client.open("echo", id="s")
        await session.send("x" * 15 * MIB)
        await session.next_event()
    monkeypatch.setattr("stoker.api.budget.STALL_S", 0.05)
    with socket.socket() as reader:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.connect(split_address(rig.url.removeprefix("http://")))
        reader.sendall(f"GET /v1/sessions/s/{route} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())

        async def dropped():
            return f'{route}",status="499"' in await (await http.get("/metrics")).text()

        await until(dropped)


def hung_up(client):
    """A connection that the server has dropped fails on the second write at the latest."""
    with suppress(BlockingIOError):
        try:
            client.send(b"\r\n")
        except (ConnectionError, TimeoutError):
            return True
    return False


@pytest.mark.skipif(not hasattr(socket, "TCP_USER_TIMEOUT"), reason="needs Linux")
async def test_a_reader_that_takes_none_of_many_small_replies_is_dropped(rig, monkeypatch, until):
    monkeypatch.setattr("stoker.api.budget.STALL_S", 0.2)
    url = await rig.front()
    with socket.socket() as reader:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.connect(split_address(url.removeprefix("http://")))
        reader.sendall(b"GET /page/style.css HTTP/1.1\r\nHost: localhost\r\n\r\n" * 100)
        reader.setblocking(False)
        assert await until(lambda: hung_up(reader))


@pytest.mark.parametrize("sent", [b"", b"GET /health HTTP/1.1\r\nHo"])
async def test_a_connection_that_never_finishes_a_request_is_closed(rig, monkeypatch, sent):
    monkeypatch.setattr("stoker.api.server.IDLE_CONNECTION_S", 0.05)
    url = await rig.front()
    reader, writer = await asyncio.open_connection(*split_address(url.removeprefix("http://")))
    writer.write(sent)
    with suppress(ConnectionResetError):
        assert await asyncio.wait_for(reader.read(), 60) == b""
    writer.close()


async def test_an_internal_error_is_logged_and_not_told(rig, caplog):
    async def crash(request, ask):
        raise KeyError("a-private-detail")

    async with aiohttp.ClientSession(await rig.front(Meddling(rig.host, crash))) as http:
        status, code, message = await problem(await http.get("/v1/sessions"))
    assert (status, code) == (500, "internal")
    assert "a-private-detail" in caplog.text
    assert "a-private-detail" not in message


async def test_ready_follows_the_host_and_health_does_not(rig):
    host = Meddling(rig.host, None)
    async with aiohttp.ClientSession(await rig.front(host)) as http:
        assert (await http.get("/ready")).status == 200
        host.ready = False
        assert (await http.get("/ready")).status == 503
        assert (await http.get("/health")).status == 200


async def test_every_route_answers_as_the_openapi_document_says(rig, http):
    document = await (await http.get("/openapi.json")).json()
    validate(document)
    bodies = {"open_session": {"agent": "survey"}, "send_message": {"any": "value"}}
    bodies["answer_question"] = {"x": 1, "y": 2}
    bodies["set_tenant"] = {"weight": 2}
    bodies["add_server"] = {
        "name": "new",
        "pool": "writer",
        "url": rig.ctx.cluster.instances[0].url,
        "api_key_env": "HOME",  # With another key it is another server.
    }
    operations = [
        (method, path, operation)
        for path, methods in document["paths"].items()
        for method, operation in methods.items()
    ]
    assert {(m.upper(), path) for m, path, _ in operations} == {(r.method, r.path) for r in ROUTES}
    bodies["keep_files"] = {"name": "global-0"}
    ranks = {"open_session": -2, "upload_file": -1, "drop_files": 1, "delete_session": 2}
    operations.sort(key=lambda each: ranks.get(each[2]["operationId"], 0))
    for method, path, operation in operations:
        name = "new" if "servers" in path else "global-0"
        url = path.format(id="s", message_id="m", name=name, seq=1)
        url += "?through=0" * (operation["operationId"] == "drop_events")
        if operation["operationId"] == "answer_question":
            assert (await http.put(url, json=bodies["answer_question"])).status == 400
            page = await (await http.get("/v1/sessions/s/events?wait_s=30")).json()
            url += f"?at={page['events'][0]['at']}"
        url += "?path=a" * path.endswith("/content")
        body = {"json": bodies.get(operation["operationId"])}
        if operation["operationId"] == "upload_file":
            body = {"data": b"a"}
        if operation["operationId"] == "mint_user_token":  # Only a cluster with tokens has these.
            url = await rig.front(tenants=TENANTS) + url
            body = {"json": {"group": "g"}, "headers": {"X-Api-Key": TOKENS["ann"]}}
        async with http.request(method, url, **body) as response:
            assert response.status == 200, await response.text()
            content = operation["responses"]["200"]["content"][response.content_type]
            if response.content_type == "application/json":
                schema = content["schema"] | {"components": document["components"]}
                jsonschema.validate(await response.json(), schema)


async def samples(http, path):
    families = text_string_to_metric_families(await (await http.get(path)).text())
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}


async def test_metrics_count_work_and_hold_nothing_that_a_client_chose(rig, http):
    rig.ctx.counters["rare_path"] += 2
    async with AsyncClient(rig.url, tenant="chosen") as client:
        await (await client.open("worker", {"naps": [0, 0, 0]}, id="chosen")).result()
    await http.get("/chosen")
    await http.request("PATCH", "/v1/sessions/chosen")
    node, cluster = await samples(http, "/metrics"), await samples(http, "/metrics/cluster")
    assert node["stoker_events_total", "rare_path"] == 2
    assert node["stoker_events_total", "steps"] == 3
    assert node["stoker_sessions", "done"] == node["stoker_turn_seconds_count",] == 1
    assert node["stoker_turn_seconds_sum",] > 0
    assert node["stoker_http_requests_total", "PUT /v1/sessions/{id}", "200"] == 1
    assert node["stoker_loop_pause_max_seconds",] >= 0
    assert cluster["stoker_pool_instances", "sandbox", "up"] == 2
    assert "chosen" not in str([*node, *cluster])
