"""An agent's traffic with its client: the events that it emits and the messages it receives."""

from __future__ import annotations

import asyncio
import sys
from typing import Any

import msgspec

from stoker.protocol.outcomes import Entry, Status
from stoker.protocol.outputs import split_output
from stoker.workflow.calls import Call, Kind
from stoker.workflow.encoding.codecs import Codec, fill
from stoker.workflow.replay.book import Book
from stoker.workflow.replay.futures import Future, Work, fingerprint
from stoker.workflow.replay.reach import Boundary
from stoker.workflow.replay.waiters import callbacks_of, is_done

UNREAD = "$unread"
"""Beside the arguments of a restart: messages that were committed, but that nobody took."""

MESSAGE = "the message"


def receive_call() -> Call:
    return Call(-1, Kind.RECEIVE, "receive", b"{}", fingerprint(Kind.RECEIVE, "receive", b""), 0.0)


def inherited(unread: msgspec.Raw) -> list[bytes]:
    return list(map(bytes, msgspec.json.decode(unread, type=list[msgspec.Raw])))


def bequeath(args: bytes, unread: list[bytes]) -> bytes:
    if not unread:
        return args
    fields: dict[str, Any] = msgspec.json.decode(args, type=dict[str, msgspec.Raw])
    return msgspec.json.encode(fields | {UNREAD: list(map(msgspec.Raw, unread))})


class Mailbox(Boundary):
    """Loop rules 1 and 2: the oldest receive takes the next message, whether or not it is read."""

    __slots__ = ("_book", "latest", "queue", "receives")

    def __init__(self, book: Book) -> None:
        self._book = book
        self.receives: list[Work] = []
        self.queue: list[bytes] = []
        """Messages whose receive was cancelled while its entry was on the way."""
        self.latest: list[_OldReceipt] = []
        """The receives that have taken a message since the last that is known to be read."""

    def add(self, message: bytes) -> None:
        self.queue.append(message)

    def check(self, value: bytes) -> None:
        if self.receives and isinstance(work := self.receives[0], Receive):
            work.codec.receive(value, MESSAGE)

    def receive(self, codec: Codec) -> Future[Any]:
        return self._book.submit(Receive(self, codec))

    def drop_read(self) -> None:
        for number in reversed(range(len(self.latest))):
            if self.latest[number]._read or self.latest[number]._consumers is not None:
                del self.latest[: number + 1]
                return

    def unread(self) -> list[bytes]:
        """No replay depends on this, so it includes what was taken and never read."""
        self.drop_read()
        return [bytes(receipt._data) for receipt in self.latest] + self.queue

    def forget(self) -> None:
        self.latest.clear()


class Emit(Work):
    __slots__ = ()

    def __init__(self, lane: list[Work], value: bytes, holes: list[Future[Any]]) -> None:
        super().__init__(Call(-1, Kind.EMIT, "emit", value, 0, 0.0), holes, lane)

    def prepare(self, values: list[bytes]) -> None:
        call = self.call
        if values:
            call.args = fill(call.args, values, "the event")
        # Its notes name classes, which a deploy may rename.
        call.fingerprint = fingerprint(Kind.EMIT, call.name, split_output(call.args)[0])

    def accept(self, entry: Entry) -> tuple[None, bytes]:
        return None, b"null"

    def cancellable(self) -> bool:
        return self.waiting > 0 or self.future._run.book.frozen


class _OldReceipt(Future[Any]):
    """Whatever hears that it is done may act on that, so its message must not be handed on."""

    _read = False

    def set_result(self, result: Any) -> None:
        self._read = bool(callbacks_of(self))
        super().set_result(result)

    def add_done_callback(self, callback: Any, /, **options: Any) -> None:
        self._read |= is_done(self)
        super().add_done_callback(callback, **options)

    def result(self) -> Any:
        self._read |= is_done(self)
        return super().result()

    def exception(self) -> BaseException | None:
        self._read |= is_done(self)
        return super().exception()

    def done(self) -> bool:
        if sys._getframe(1).f_code is not asyncio.shield.__code__:
            self._read |= is_done(self)
        return is_done(self)


class Receive(Work):
    __slots__ = ("_mailbox", "codec")

    future_type = _OldReceipt
    future: _OldReceipt

    def __init__(self, mailbox: Mailbox, codec: Codec) -> None:
        super().__init__(receive_call(), (), mailbox.receives)
        self.codec = codec
        self._mailbox = mailbox

    def prepare(self, values: list[bytes]) -> tuple[Any, bytes] | None:
        if not self._mailbox.queue:
            return None
        return self._read(self._mailbox.queue.pop(0))

    def accept(self, entry: Entry) -> tuple[Any, bytes]:
        return self._read(entry.value)

    def _read(self, message: bytes) -> tuple[Any, bytes]:
        """A message that was queued has had no check."""
        outcome = self.codec.receive(message, MESSAGE)
        self._mailbox.drop_read()
        self._mailbox.latest.append(self.future)
        return outcome

    def abandon(self, entry: Entry | None) -> None:
        if entry is not None and entry.status is Status.OK:
            self._mailbox.add(entry.value)
