"""What a client sends arrives as it was, or is refused."""

import asyncio
import json
from contextlib import nullcontext

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.api.access import Caller
from stoker.api.checks import ITEM_BYTES, QUICK_BYTES_MAX, check_value
from stoker.api.occupancy import Occupancy
from stoker.client import AsyncClient
from stoker.errors import BadRequest, Conflict, Unavailable

JSON = {"Content-Type": "application/json"}
REFUSED = {
    b'{"a":1,"a":2}': 'key \\"a\\" twice',
    b'[{"x":{"a":1,"b":{"a":1},"\\u0061" : 2}}]': "twice",
    b'{"a":1,"a":"\\u003a"}': "twice",
    b"0." + b"0" * 400 + b"1": "out of range",
    b"1e999": "out of range",
    b'{"a":[-1.5E+400]}': "out of range",
    b"1e-999": "out of range",
    b"1" + b"0" * 400 + b".0": "out of range",
    b"9" * 5000: "out of range",
    b"NaN": "not valid JSON",
    b"-Infinity": "not valid JSON",
    b'"cut \\ud83d"': "surrogate",
    b'{"\\uDC00":1}': "surrogate",
}


@pytest.mark.parametrize("padding", [0, QUICK_BYTES_MAX // ITEM_BYTES])
async def test_what_a_parser_would_change_is_refused_with_its_cause(http, padding):
    await http.put("/v1/sessions/s", json={"agent": "echo"})
    for value, cause in REFUSED.items():
        padded = b"[%b%b]" % (b"0," * padding, value)
        opening = b'{"agent":"same","args":{"value":%b}}' % padded
        for path, body in (("s/messages/m", padded), ("t", opening)):
            response = await http.put(f"/v1/sessions/{path}", data=body, headers=JSON)
            assert (response.status, cause in await response.text()) == (400, True), value[:40]


async def test_nothing_that_was_meant_to_matter_is_ignored(http):
    await http.put("/v1/sessions/s", json={"agent": "echo"})
    twice = b'{"agent":"echo","agent":"same"}'
    envelope = {"$stoker": [], "value": 1}
    for request, cause in [
        (http.put("/v1/sessions/t", data=twice, headers=JSON), "twice"),
        (http.get("/v1/sessions?state=done&state=failed"), "more than once"),
        (http.post("/v1/sessions/s/close", json={"tenant": "other"}), "takes no body"),
        (http.delete("/v1/sessions/s", data={"tenant": "other"}), "takes no body"),
        (http.patch("/v1/tenants/a", data=b'{"weight":1,"weight":2}', headers=JSON), "twice"),
        (http.get("/metrics/usage?tenant=a"), "does not fit"),
        (http.put("/v1/sessions/s/messages/m", json=envelope), "notes=1"),
        (http.put("/v1/sessions/t", json={"agent": "same", "args": {"value": envelope}}), "notes"),
    ]:
        response = await request
        assert (response.status, cause in await response.text()) == (400, True)
    assert (await http.post("/v1/sessions/s/close", json={})).status == 200


async def test_extreme_values_come_back_exactly(rig):
    value = [2**53 + 1, 2**64, -(10**400), 1.7976931348623157e308, 5e-324, -0.0, "😀\0\u2028"]
    async with AsyncClient(rig.url) as client:
        session = await client.open("echo")
        await session.send(value)
        await session.send("bye")
        assert repr((await session.next_event()).value) == repr(value)
        assert repr([event.value async for event in session.events(after=0)]) == repr([value])
        assert repr(await (await client.open("same", {"value": value})).result()) == repr(value)


async def test_the_client_sends_nothing_in_another_values_place(rig):
    async with AsyncClient(rig.url) as client:
        session = await client.open("echo")
        for value in ([float("nan")], {"a": float("inf")}, "\ud83d", {1: "a", "1": "b"}):
            with pytest.raises(BadRequest):
                await session.send(value)
        await session.send("first", id="m")
        await session.send("first", id="m")
        with pytest.raises(Conflict):
            await session.send("second", id="m")


words = st.text('a"\\{}:é1e', max_size=2)
numbers = st.from_regex(
    r"-?(0|[1-9]0{0,2}|10{320})(\.[01]{1,2})?([eE][-+]?[03]{1,3})?", fullmatch=True
)
trees = st.recursive(
    words.map(json.dumps) | numbers | st.sampled_from(["true", "false", "null"]),
    lambda inner: (
        st.lists(inner, max_size=3).map(lambda items: f"[{' ,'.join(items)}]")
        | st.lists(st.tuples(words, st.booleans(), inner), max_size=3).map(
            lambda pairs: (
                "{" + ",".join(f"{json.dumps(k, ensure_ascii=a)} : {v}" for k, a, v in pairs) + "}"
            )
        )
    ),
    max_leaves=10,
)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(trees)
def test_the_scan_agrees_with_a_parser(text):
    faults = []

    def on_object(pairs):
        faults.append(len(dict(pairs)) < len(pairs))

    def on_float(number):
        zero = not float(number.lower().partition("e")[0])
        faults.append(abs(float(number)) == float("inf") or not (zero or float(number)))

    json.loads(text, object_pairs_hook=on_object, parse_float=on_float)
    with pytest.raises(BadRequest) if any(faults) else nullcontext():
        assert msgspec.json.decode(check_value("it", text.encode())) == json.loads(text)


@pytest.mark.parametrize(
    ("header", "body", "status"),
    [
        (b"Transfer-Encoding: chunked", b"zz\r\n", b"400"),
        (b"Connection: Upgrade\r\nUpgrade: h2c\r\nContent-Length: 1", b"1GET /health", b"200"),
    ],
    ids=["bad chunk", "declined upgrade"],
)
async def test_a_connection_that_cannot_go_on_is_answered_and_closed(
    rig, http, header, body, status
):
    await http.put("/v1/sessions/s", json={"agent": "echo"})
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.url.rpartition(":")[2])
    writer.write(
        b"PUT /v1/sessions/s/messages/m HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
        b"Content-Type: application/json\r\n%b\r\n\r\n" % header
    )
    async with asyncio.timeout(20):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(body)
        assert (await reader.read()).split()[1] == status
    writer.close()


@pytest.mark.parametrize("path", [b"/health", b"/no/such/route"])
async def test_an_expectation_that_is_not_utf_8_fails_as_any_unknown_one_does(rig, path):
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.url.rpartition(":")[2])
    writer.write(b"GET %b HTTP/1.1\r\nHost: localhost\r\nExpect: \xff\r\n\r\n" % path)
    assert (await reader.readline()).split()[1] == b"417"
    writer.close()


def test_an_operator_has_only_a_tenants_share_of_requests():
    occupancy, operator = Occupancy(100), Caller("ops", operator=True)
    for _ in range(60):
        occupancy.enter(operator)
    with pytest.raises(Unavailable):
        occupancy.enter(operator)
    occupancy.enter(Caller("ann", operator=False))


async def test_a_stream_resumes_only_after_the_event_that_was_read(rig, http):
    async with AsyncClient(rig.url) as client:
        session = await client.open("echo", id="s")
        status = await session.send(1)
        event = await session.next_event()
        session._last = 1, event.at - 1
        with pytest.raises(Conflict):
            await session.drop_events()
    for at, expected in ((event.at, 200), (event.at - 1, 409)):
        headers = {"Last-Event-ID": f"1@{status.generation}@{at!r}"}
        async with http.get("/v1/sessions/s/stream", headers=headers) as response:
            assert response.status == expected
