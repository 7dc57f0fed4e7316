"""Large values cross connections and go into storage with no whole copy at any one time."""

import tracemalloc
from random import Random

import msgspec
import pytest

from stoker.host.storage import packing, slicing
from stoker.limits import MIB
from stoker.net import bulk
from stoker.net.frames import FrameDecoder, Outbox, encode
from stoker.protocol.messages import Message
from stoker.protocol.moves import Offer
from stoker.protocol.outcomes import OK, Entry, Result, Timing
from stoker.protocol.requests import (
    Events,
    Forwarded,
    Open,
    Send,
    SessionEvent,
    SessionStatus,
    Told,
)
from stoker.protocol.signals import Hint
from stoker.protocol.steps import ChatDelta, Done, Invoke, Run, Target

VALUE = Random(0).randbytes(8 * MIB)
MESSAGES = [VALUE[n : n + MIB // 8] for n in range(64)]


def run(work):
    return Run("i", "k", 1, 2, 3, "s", work, 1.5, Hint())


def status(result=None):
    return SessionStatus("s", "t", "a", "1", "done", 0, 0, 1, 1, 0, result=result)


CARRIERS = {
    "arguments": run(Invoke("t", VALUE, "1")),
    "state to restore": run(Invoke("t", b"{}", "1", Target("o", 1, 2, b"", "v", VALUE))),
    "object's arguments": run(Invoke("t", b"{}", "1", Target("o", 1, 2, VALUE, ""))),
    "chat": run(ChatDelta("c", 0, 0, [b"{}", *MESSAGES, b""])),
    "offer": Offer("a", "b", 1, "c", run(Invoke("t", VALUE, "1")), 0, 0),
    "result": Done("i", "k", 1, 2, Result(OK, VALUE, Timing())),
    "state": Done("i", "k", 1, 2, Result(OK, b"0", Timing(), state=VALUE)),
    "open": Forwarded(1, Open("s", None, "agent", VALUE, reply_bytes_max=5)),
    "message": Forwarded(1, Send("s", None, "m", VALUE)),
    "reply": Told(1, VALUE),
    "final result": Told(1, b"", large=status(VALUE)),
    "events": Told(1, b"", large=Events([SessionEvent(1, 0, each) for each in MESSAGES], status())),
}


def peak_bytes(work):
    tracemalloc.start()
    try:
        return work(), tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("message", CARRIERS.values(), ids=CARRIERS)
def test_the_only_copy_is_the_one_that_the_receiver_keeps(message):
    def cross():
        outbox, decoder = Outbox(), FrameDecoder(msgspec.msgpack.Decoder(list[Message]))
        outbox.add(encode(message, bulk.BETWEEN_NODES))
        return [batch for data in iter(outbox.take, []) for batch in decoder.feed(b"".join(data))]

    got, peak = peak_bytes(cross)
    assert got == [[message]] and peak < len(VALUE) + MIB


@pytest.mark.parametrize("message", CARRIERS.values(), ids=CARRIERS)
def test_fragments_make_the_usual_encoding(message):
    usual = msgspec.msgpack.encode
    assert b"".join(bulk.fragments(message, usual)) == usual(message)


def test_a_large_record_is_compressed_from_its_own_value():
    records = [Entry("0", 1, 2, OK, VALUE, 3.0)]

    def chunk():
        for _, parts in packing.compressing(slicing.encode(records), MIB // 8):
            yield from parts

    assert peak_bytes(lambda: sum(map(len, chunk())))[1] < len(VALUE) / 4
    assert packing.decode(slicing.finish(packing.expanding(chunk())), list[Entry]) == records
