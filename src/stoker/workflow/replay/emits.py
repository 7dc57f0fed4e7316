"""The events and questions that an agent sends to its client."""

from __future__ import annotations

from typing import Any

import msgspec

from stoker.protocol.outcomes import Entry
from stoker.protocol.outputs import split_output
from stoker.workflow.calls import Call, CallKind
from stoker.workflow.encoding.codecs import Codec
from stoker.workflow.encoding.holes import fill
from stoker.workflow.replay.futures import Future, Work, fingerprint


class Emit(Work):
    __slots__ = ()

    def __init__(self, call_queue: list[Work], value: bytes, holes: list[Future[Any]]) -> None:
        super().__init__(Call(-1, CallKind.EMIT, "emit", value, 0, 0.0), holes, call_queue)

    def prepare(self, values: list[bytes]) -> None:
        call = self.call
        if values:
            call.args = fill(call.args, values, "the event")
        # In format 3 its notes named classes, which a deploy may rename.
        call.fingerprint = fingerprint(call.kind, call.name, split_output(call.args)[0])

    def accept(self, entry: Entry) -> tuple[None, bytes]:
        return None, b"null"

    def cancellable(self) -> bool:
        return self.waiting > 0 or self.future._run.pending.frozen


class OpenQuestion(Emit):
    """An event whose call stays open until a client answers it. The answer is that call's entry,
    so it never passes through the inbox. See journal/questions-are-events.md."""

    __slots__ = ("_codec",)

    def __init__(
        self, call_queue: list[Work], value: bytes, holes: list[Future[Any]], codec: Codec
    ) -> None:
        super().__init__(call_queue, value, holes)
        self._codec, call = codec, self.call
        call.kind, call.name = CallKind.QUESTION, "question"
        call.schema = msgspec.json.encode(codec.schema())

    def check(self, answer: bytes) -> tuple[Any, bytes]:
        return self._codec.receive(answer, "the answer")

    def accept(self, entry: Entry) -> tuple[Any, bytes]:
        return self.check(entry.value)

    def cancellable(self) -> bool:
        return True
