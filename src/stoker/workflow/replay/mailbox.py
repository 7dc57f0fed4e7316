"""An agent's traffic with its client: the events that it emits and the messages it receives."""

from __future__ import annotations

from typing import Any

import msgspec

from stoker.protocol.outcomes import Entry, Status
from stoker.workflow.calls import Call, Kind
from stoker.workflow.encoding.values import Codec, fill
from stoker.workflow.replay.futures import Future, Work, fingerprint

UNREAD = "$unread"
"""Beside the arguments of a restart: messages that were committed, but that nobody took."""

_WHAT = "the message"


class Mailbox:
    __slots__ = ("emits", "receives", "unread")

    def __init__(self) -> None:
        self.emits: list[Work] = []
        self.receives: list[Work] = []
        self.unread: list[bytes] = []
        """Messages whose receive was cancelled while its entry was on the way."""

    @staticmethod
    def check(work: Work | None, value: bytes) -> None:
        if isinstance(work, Receive):
            work.codec.decode_message(value, _WHAT)

    def inherit(self, unread: msgspec.Raw) -> None:
        self.unread += map(bytes, msgspec.json.decode(unread, type=list[msgspec.Raw]))

    def bequeath(self, args: bytes) -> bytes:
        if not self.unread:
            return args
        fields: dict[str, Any] = msgspec.json.decode(args, type=dict[str, msgspec.Raw])
        return msgspec.json.encode(fields | {UNREAD: list(map(msgspec.Raw, self.unread))})


class Emit(Work):
    __slots__ = ()

    def __init__(self, mailbox: Mailbox, value: bytes, holes: list[Future[Any]]) -> None:
        super().__init__(Call(-1, Kind.EMIT, "emit", value, 0, 0.0), holes, mailbox.emits)

    def prepare(self, values: list[bytes]) -> None:
        call = self.call
        if values:
            call.args = fill(call.args, values, "the event")
        call.fingerprint = fingerprint(Kind.EMIT, call.name, call.args)

    def accept(self, entry: Entry) -> tuple[None, bytes]:
        return None, b"null"

    def cancellable(self) -> bool:
        return self.waiting > 0 or self.future._run.book.frozen


class Receive(Work):
    __slots__ = ("_unread", "codec")

    def __init__(self, mailbox: Mailbox, codec: Codec) -> None:
        mark = fingerprint(Kind.RECEIVE, "receive", b"")
        super().__init__(Call(-1, Kind.RECEIVE, "receive", b"{}", mark, 0.0), (), mailbox.receives)
        self.codec = codec
        self._unread = mailbox.unread

    def prepare(self, values: list[bytes]) -> tuple[Any, bytes] | None:
        if not self._unread:
            return None
        return self._read(self._unread.pop(0))

    def accept(self, entry: Entry) -> tuple[Any, bytes]:
        return self._read(entry.value)

    def _read(self, message: bytes) -> tuple[Any, bytes]:
        """A message that was queued has had no check. Journals of rules 1 hold rounded ones."""
        careful = self.future._run.origin.loop_rules >= 2
        decode = self.codec.decode_message if careful else self.codec.decode
        return decode(message, _WHAT), message

    def abandon(self, entry: Entry | None) -> None:
        if entry is not None and entry.status is Status.OK:
            self._unread.append(entry.value)
