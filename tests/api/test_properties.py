"""Generated input: the checks against plain versions of themselves, and the API against a host."""

import http.client
import json
from urllib.parse import quote, urlencode

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.api import checks
from stoker.api.bodies import Emitted, ErrorBody, TextCursor
from stoker.api.routes import ROUTES
from stoker.api.streams import EventStreamDecoder, FrameWriter
from stoker.client import Client, Provisional
from stoker.errors import TooLarge
from tests.api.rig import running_aside

awkward = st.text('[]{}"\\\n\r\u2028 a:é', max_size=8) | st.text(max_size=8)
values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats(-1e300, 1e300) | awkward,
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(awkward, inner, max_size=3),
    max_leaves=12,
)


def depth(value):
    if isinstance(value, list | dict):
        children = value.values() if isinstance(value, dict) else value
        return 1 + max(map(depth, children), default=0)
    return 0


@given(values, st.integers(checks.NESTING_MAX - 4, checks.NESTING_MAX), awkward)
def test_nesting_is_measured_as_a_parser_would(value, wraps, key):
    for level in range(wraps):
        value = {key: value} if level % 2 else [key, value]
    text = json.dumps(value, indent=1).encode()
    if depth(value) > checks.NESTING_MAX:
        with pytest.raises(TooLarge):
            checks.check_value("it", text)
    else:
        assert json.loads(checks.check_value("it", text)) == value


@given(st.lists(values, max_size=5), awkward, st.integers(1, 40))
def test_frames_survive_any_chunking(emitted, text, size):
    raws = [msgspec.Raw(json.dumps(value, indent=1).encode()) for value in emitted]
    items = [Emitted(seq, 0.0, raw) for seq, raw in enumerate(raws, 1)]
    pieces = [Provisional("0.1", 0, text), Provisional("0.2", 0, "")]
    batches = items, [], [*pieces, TextCursor("1,0.1:2:3")]
    data = b"".join(map(FrameWriter("5be1c0a7d3").encode, batches))
    decoder = EventStreamDecoder()
    *events, first, second, cursor = [
        item for at in range(0, len(data), size) for item in decoder.feed(data[at : at + size])
    ]
    assert [json.loads(bytes(event.value)) for event in events] == emitted
    assert [first, second, cursor] == batches[-1]


@pytest.fixture(scope="module")
def live():
    with running_aside() as rig, Client(rig.url) as client:
        client.open("echo", id="known")
        yield rig, client


@settings(deadline=None, max_examples=60)
@given(values)
def test_any_value_comes_back_as_it_went(live, value):
    assert live[1].open("same", {"value": value}).result() == value


segments = st.sampled_from(["known", "new", "%ff", "%00", "%2e%2e", "%7B"]) | awkward.map(quote)
scalars = (
    st.sampled_from(["", "-1", "0", "1", "1e999", "9" * 30, "true", "done", b"\xff"]) | awkward
)
keys = st.sampled_from(["after", "limit", "state", "order", "tenant", "stream", "tokens", b"\xff"])
openings = st.fixed_dictionaries(
    {"agent": st.sampled_from(["same", "mirror", "\ud800"]) | values},
    optional={
        "args": st.dictionaries(st.sampled_from(["value", "point"]), values | st.just("\ud800"))
        | values,
        "ticket": st.sampled_from(["\ud800", "nan.", "1e999.x"]) | values,
    },
)
bodies = (openings | values).map(lambda value: json.dumps(value).encode()) | st.binary(max_size=30)
bodies |= st.sampled_from([b"1e999", b"9" * 5000, b'{"agent":"same","args":{"value":1e999}}'])
headers = st.dictionaries(
    st.sampled_from(["Last-Event-ID", "Host", "Origin", "Content-Type", "Content-Encoding"]),
    st.sampled_from(["gzip", "[", "a:b", "localhost:99999"]) | st.text("1.:;=/é[]@a", max_size=8),
    max_size=1,
)


@settings(deadline=None, max_examples=1000)
@given(
    st.sampled_from(ROUTES), segments, st.dictionaries(keys, scalars, max_size=1), bodies, headers
)
def test_no_request_is_an_internal_error(live, route, segment, query, body, extra):
    rig, _ = live
    path = route.path.format(id=segment, message_id=segment, name=segment, seq=segment)
    connection = http.client.HTTPConnection(rig.url.removeprefix("http://"), timeout=60)
    try:
        sent = {"Content-Type": "application/json", **extra}
        connection.request(route.method, f"{path}?{urlencode(query)}", body, sent)
        response = connection.getresponse()
        if response.status != 200:
            assert 400 <= response.status < 500
            assert msgspec.json.decode(response.read(), type=ErrorBody).error.message
    finally:
        connection.close()
    assert not any(task.done() for task in rig.tasks)
