"""What a host and one of its agent workers say to each other.

A job is a run or a check, and has a number. A frame is a header, with the body's length and the
job's number, and then one order to the worker, or a list of reports from it.
"""

import struct

import msgspec
from msgspec import Struct

from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import Call, Ended, Start

HEADER = struct.Struct("!QQ")
FRAME_BYTES = 1 << 17
"""Reports are cut into frames of about this size, so that the host can take them in slices."""
SLOT = struct.Struct("5Q")
"""Shared memory, which the host can read when the worker is stuck or dead: a count that keeps
rising, whether work waits, the job that is running (or 0), how many entries that has had, and the
worker's process id."""
TO_FORKER = struct.Struct("!QB")
"""A worker's number, and its `Place`, sent with its connection and its slot. Or 0, to kill it."""


class _Wire(Struct, array_like=True, gc=False):
    pass


class Begin(_Wire, tag=1):
    start: Start
    version: str
    replaying: bool
    replay_count: int
    events_seen: int
    """The host has had this many of the run's events, so they are not reported."""
    calls_seen: int


class Feed(_Wire, tag=2):
    entry: Entry


class Stop(_Wire, tag=3):
    pass


class CheckArgs(_Wire, tag=4):
    tenant: str
    version: str
    agent: str
    args: bytes


class CheckMessage(_Wire, tag=5):
    run: int
    index: int
    value: bytes


Order = Begin | Feed | Stop | CheckArgs | CheckMessage


class ChatChanged(_Wire, tag=0):
    """The chat is now its first `base` messages, and then these."""

    number: int
    base: int
    messages: list[bytes]
    seed: int
    home_count_max: int


class ObjectMade(_Wire, tag=1):
    number: int
    init_args: bytes


class StateAccepted(_Wire, tag=2):
    """The object now has the state in the entry that the next `Ran` is for."""

    number: int


class CallMade(_Wire, tag=3):
    call: Call
    chat: int | None
    object: int | None


class Ran(_Wire, tag=4):
    """Completes an `AgentRan`, whose calls were reported before it."""

    had_entry: bool
    cancels: list[int]
    ended: Ended | None
    more: bool


class Halted(_Wire, tag=5):
    reason: str
    blocking: bool


class TooHeavy(_Wire, tag=6):
    """A light worker has dropped the job."""


class Checked(_Wire, tag=7):
    error_code: str = ""
    error: str = ""


Report = ChatChanged | ObjectMade | StateAccepted | CallMade | Ran | Halted | TooHeavy | Checked

decode_order = msgspec.msgpack.Decoder(Order).decode
decode_reports = msgspec.msgpack.Decoder(list[Report]).decode
_encode_into = msgspec.msgpack.Encoder().encode_into


def add_frame(buffer: bytearray, job: int, body: Order | list[Report]) -> None:
    at = len(buffer)
    _encode_into(body, buffer, at + HEADER.size)
    HEADER.pack_into(buffer, at, len(buffer) - at - HEADER.size, job)


def text(error: BaseException) -> str:
    """Users' text may hold lone surrogates, which cannot be sent."""
    return str(error).encode(errors="backslashreplace").decode()
