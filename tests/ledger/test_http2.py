"""Our client against the `h2` library's server, which refuses anything outside the protocol."""

import contextlib

import pytest
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import DataReceived, PingAckReceived, StreamEnded, StreamReset
from h2.settings import SettingCodes
from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.ledger.wire.http2 import ConnectionBroken, Http2, encode_headers

HEADERS = encode_headers({":method": "POST", ":scheme": "http", ":path": "/", ":authority": "x"})


class Pair:
    def __init__(self, window=65_535):
        self.client = Http2()
        self.server = H2Connection(H2Configuration(client_side=False))
        self.server.initiate_connection()
        self.requests, self.events, self.responses = {}, [], []
        self.pump()
        self.server.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: window})
        self.pump()

    def pump(self, piece=1 << 30):
        """Carry bytes both ways, in pieces of this size, until both sides are quiet."""
        while True:
            up = self.client.drain()
            for event in self.server.receive_data(up):
                self.events.append(event)
                if isinstance(event, DataReceived):
                    self.requests.setdefault(event.stream_id, bytearray()).extend(event.data)
                    self.server.acknowledge_received_data(len(event.data), event.stream_id)
            down = self.server.data_to_send()
            for start in range(0, len(down), piece):
                self.responses += self.client.receive(down[start : start + piece])
            if not up and not down:
                return

    def answer(self, stream, body, note, pad=None):
        self.server.send_headers(stream, [(":status", "200")])
        for start in range(0, len(body), 10_000):
            self.server.send_data(stream, body[start : start + 10_000], pad_length=pad)
        self.server.send_headers(stream, [("note", note)], end_stream=True)

    def saw(self, kind):
        return [event for event in self.events if isinstance(event, kind)]


@settings(max_examples=40, deadline=None)
@given(
    sizes=st.lists(st.integers(1, 150_000), min_size=1, max_size=5),
    window=st.integers(1000, 200_000),
    piece=st.integers(50, 50_000),
    pad=st.none() | st.integers(0, 255),
)
def test_bodies_cross_whole_under_flow_control(sizes, window, piece, pad):
    pair = Pair(window)
    bodies = [bytes([n, 1, 2]) * (size // 3 + 1) for n, size in enumerate(sizes)]
    sent = {pair.client.request(HEADERS, body): body for body in bodies}
    pair.pump(piece)
    assert pair.requests == sent and len(pair.saw(StreamEnded)) == len(sent)
    for stream in reversed(sent):
        pair.answer(stream, sent[stream][::-1], "ok", pad)
    pair.pump(piece)
    assert {each.stream: each.body[::-1] for each in pair.responses} == sent
    assert not pair.client.streams


@settings(deadline=None)
@given(st.lists(st.sampled_from(["a", "b", "c", "long" * 6000]), max_size=20))
def test_headers_follow_the_table_as_it_changes(notes):
    """The same index means another header after each new one. A long one is continued."""
    pair = Pair()
    for note in notes:
        stream = pair.client.request(HEADERS, b"x")
        pair.pump()
        pair.answer(stream, b"", note)
        pair.pump()
    assert [each.headers["note"] for each in pair.responses] == notes


def test_an_answer_to_a_cancelled_call_is_dropped_but_its_headers_count():
    pair = Pair()
    first, second = (pair.client.request(HEADERS, b"x") for _ in range(2))
    pair.pump()
    pair.answer(first, b"late", "shared")
    pair.answer(second, b"wanted", "shared")
    pair.client.cancel(first)
    pair.pump(piece=1)
    assert pair.responses == [(second, {":status": "200", "note": "shared"}, b"wanted")]


def test_resets_pings_and_goodbyes():
    pair = Pair()
    refused, cancelled = (pair.client.request(HEADERS, b"x") for _ in range(2))
    pair.pump()
    pair.server.reset_stream(refused)
    pair.client.cancel(cancelled)
    pair.server.ping(b"12345678")
    pair.pump()
    assert pair.responses == [(refused, {}, b"")]
    assert not pair.saw(PingAckReceived)
    pair.client.answer_pings()
    pair.pump()
    assert pair.saw(PingAckReceived) and pair.saw(StreamReset)[0].stream_id == cancelled
    pair.server.close_connection()
    with pytest.raises(ConnectionBroken):
        pair.pump()


frames = st.builds(
    lambda kind, flags, stream, body: bytes([0, 0, len(body), kind, flags, 0, 0, 0, stream]) + body,
    st.integers(0, 10),
    st.integers(0, 255),
    st.integers(0, 3),
    st.binary(max_size=12),
)


@given(st.lists(frames))
def test_rubbish_breaks_the_connection_and_nothing_else(received):
    client = Http2()
    stream = client.request(HEADERS, bytes(70_000))
    with contextlib.suppress(ConnectionBroken):
        assert [each.stream for each in client.receive(b"".join(received))] in ([], [stream])
