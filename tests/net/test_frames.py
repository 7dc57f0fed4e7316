"""The frame decoder, on streams that are split anywhere and on streams that are not frames."""

import contextlib
import struct
from itertools import combinations

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.limits import FRAME_BYTES_MAX
from stoker.net.bulk import BETWEEN_NODES, COPIED_BYTES_MAX
from stoker.net.frames import (
    ACK_FRAME,
    BATCH,
    BODY_BYTES_MAX,
    PIECE,
    PIECE_BYTES,
    START,
    BadFrame,
    FrameDecoder,
    Outbox,
    encode,
)
from stoker.net.link import Hello, read_hello
from stoker.protocol.messages import Message
from stoker.protocol.outcomes import failed
from stoker.protocol.requests import Forwarded, Open, Told
from stoker.protocol.signals import Directive, Hint
from stoker.protocol.steps import Done, Holding, Invoke, Publish, Run, Target

DECODER = msgspec.msgpack.Decoder(list[Message])
SAMPLES = [
    Run("i", "k", 1, 2, 3, "s", Invoke("t", b"{}", "1", Target("o", 1, 2, b"", "v")), 1.5, Hint()),
    Done("i", "k", 1, 2, failed("Kind", "naïve")),
    Holding(1, {"i": {3: ["k"]}}),
    Publish(1, 2, Directive()),
    Forwarded(1, Open("s", None, "agent", b"{}")),
]
sizes = st.integers(0, 300) | st.sampled_from(
    [PIECE_BYTES + n for n in (-20, -8, 0, 1, 300_000, COPIED_BYTES_MAX)]
)
unhurried = settings(deadline=None)


def frame(kind, body):
    return struct.pack("!IB", len(body), kind) + body


def start(*sizes):
    return frame(START, msgspec.msgpack.encode([b"mark", sizes]))


def stream_of(messages):
    outbox = Outbox()
    for message in messages:
        outbox.add(encode(message, BETWEEN_NODES))
    return b"".join(taken(outbox))


def taken(outbox):
    return map(b"".join, iter(outbox.take, []))


def decode(*chunks):
    decoder = FrameDecoder(DECODER)
    return [message for chunk in chunks for batch in decoder.feed(chunk) for message in batch]


@unhurried
@given(st.lists(sizes, max_size=8), st.lists(st.floats(0, 1), max_size=6))
def test_every_message_arrives_once_however_the_stream_is_split(lengths, cuts):
    sent = [Told(n, bytes([n]) * length) for n, length in enumerate(lengths)]
    data = stream_of(sent)
    edges = [0, *sorted(int(cut * len(data)) for cut in cuts), len(data)]
    got = decode(*(data[a:b] for a, b in zip(edges, edges[1:], strict=False)))  # noqa: RUF007
    assert sorted(got, key=lambda message: message.id) == sent
    for first, second in combinations(got, 2):
        if first.id > second.id:  # Only a smaller message overtakes, and only a large one.
            assert max(len(first.reply), PIECE_BYTES - 30) < len(second.reply)


def test_shorter_large_messages_pass_a_longer_one_but_not_for_ever():
    outbox, decoder, got = Outbox(), FrameDecoder(DECODER), []
    outbox.add(encode(Told(0, bytes(20 * PIECE_BYTES)), BETWEEN_NODES))
    for number in range(1, 30):
        outbox.add(encode(Told(number, bytes(2 * PIECE_BYTES)), BETWEEN_NODES))
        while len(got) < number:
            got += [m.id for batch in decoder.feed(b"".join(outbox.take())) for m in batch]
    assert 5 < got.index(0) < 12


def test_a_small_message_passes_a_large_one_that_is_under_way():
    outbox = Outbox()
    outbox.add(encode(Told(1, bytes(20 * PIECE_BYTES)), BETWEEN_NODES))
    first = outbox.take() + outbox.take()
    outbox.add(encode(Told(2, b""), BETWEEN_NODES))
    assert decode(*map(bytes, first + outbox.take())) == [Told(2, b"")]


@pytest.mark.parametrize("back_on_the_first", [False, True])
def test_a_large_message_starts_again_on_a_new_connection(back_on_the_first):
    outbox, message = Outbox(), Told(1, bytes(3 * PIECE_BYTES))
    outbox.add(encode(message, BETWEEN_NODES))
    begun = b"".join(outbox.take() + outbox.take())
    outbox.rewind()
    assert decode(begun * back_on_the_first, *taken(outbox)) == [message]
    assert outbox.size == 0


def test_a_large_message_waits_for_its_acks_and_small_ones_do_not():
    outbox, decoder = Outbox(window=3), FrameDecoder(DECODER)
    large, small = Told(1, bytes(20 * PIECE_BYTES)), Told(2, b"")
    outbox.add(encode(large, BETWEEN_NODES))
    got = []
    while outbox.size:
        outbox.add(encode(small, BETWEEN_NODES))
        got += [m for data in taken(outbox) for batch in decoder.feed(data) for m in batch]
        assert decoder.acks_owed == 3 or not outbox.size
        sender = FrameDecoder(DECODER)
        assert not list(sender.feed(ACK_FRAME * decoder.acks_owed))
        outbox.acknowledge(sender.acks)
        decoder.acks_owed = 0
    assert got == [small] * 8 + [large]


@settings(deadline=None, max_examples=2000)
@given(st.lists(st.tuples(st.integers(0), st.integers(0, 255)), min_size=1, max_size=4))
def test_a_damaged_stream_gives_messages_or_a_bad_frame_and_nothing_else(damage):
    data = bytearray(stream_of(SAMPLES))
    for place, byte in damage:
        data[place % len(data)] = byte
    with contextlib.suppress(BadFrame):
        assert all(isinstance(message, Message) for message in decode(bytes(data)))


@settings(deadline=None, max_examples=500)
@given(st.integers(0, 4), st.binary(max_size=64))
def test_a_frame_of_noise_gives_a_bad_frame_at_worst(kind, body):
    with contextlib.suppress(BadFrame):
        assert all(isinstance(message, Message) for message in decode(frame(kind, body)))


@pytest.mark.parametrize(
    "data",
    [
        struct.pack("!IB", BODY_BYTES_MAX + 1, BATCH),
        frame(BATCH, b"\xdd\xff\xff\xff\xff"),
        frame(BATCH, b"\x91\x92\xa4Poke" + b"\x91" * 200_000 + b"\x00"),
        frame(BATCH, b"\x91\x91\xa7Unknown"),
        frame(PIECE, b"\x90"),
        start(1) + frame(PIECE, b"\x90\x90"),
        start(),
        start(-1),
    ],
    ids=[
        "long body",
        "huge count",
        "deep nesting",
        "unknown message",
        "no start",
        "overrun",
        "no parts",
        "negative size",
    ],
)
def test_known_kinds_of_bad_frame_are_refused(data):
    with pytest.raises(BadFrame):
        decode(data)


def test_pieces_cannot_pile_up_past_the_limit():
    with pytest.raises(BadFrame, match=str(FRAME_BYTES_MAX)):
        decode(start(*[BODY_BYTES_MAX] * (FRAME_BYTES_MAX // BODY_BYTES_MAX + 1)))


@unhurried
@given(st.text(max_size=60), st.integers(0, 2**64 - 1), st.binary(max_size=9))
def test_a_greeting_is_read_only_once_it_is_whole(address, rank, rest):
    data = Hello(address, rank).encode()
    assert all(read_hello(data[:length]) is None for length in range(len(data)))
    assert read_hello(data + rest) == (Hello(address, rank), rest)
