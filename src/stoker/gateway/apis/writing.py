"""What the writers of replies have in common, whole and streamed."""

from abc import ABC, abstractmethod
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from stoker.gateway.apis.reading import Json, Seal
from stoker.gateway.orders import Answered, Failed
from stoker.protocol.deltas import Delta, Reasoning, ToolDelta, deltas_of
from stoker.protocol.replies import BYTES_PER_TOKEN_GUESS

CONTEXT_TOO_LONG = "context_length_exceeded"
_FAILURES = {
    "ContextTooLong": (400, CONTEXT_TOO_LONG),
    "BadRequest": (400, "bad_request"),
    "NoSuchPool": (404, "not_found"),
    "KeyReused": (422, "idempotency_key_reused"),
    "TooLarge": (413, "too_large"),
    "QuotaSpent": (429, "insufficient_quota"),
    "ReplyFreed": (410, "reply_freed"),
    "Conflict": (409, "conflict"),
    "Unavailable": (503, "unavailable"),
    "Timeout": (504, "timeout"),
}
_RESTARTED = "the model server failed in mid-reply, and its successor answered otherwise"


class RefusalText(str):
    """The words with which a model declines, which are no answer."""


def status_of(failure: Failed) -> tuple[int, str]:
    """Its HTTP status and its code."""
    return _FAILURES.get(failure.kind, (502, "engine_error"))


def tokens_made(answer: Answered) -> int:
    if answer.output_tokens >= 0:
        return answer.output_tokens
    return len(msgspec.json.encode(answer.message)) // BYTES_PER_TOKEN_GUESS


def input_of(arguments: str) -> Json:
    """Decode a call's arguments. A model's slip is shown in the form that Anthropic advises."""
    try:
        return msgspec.json.decode(arguments or "{}", type=Json)
    except (msgspec.DecodeError, RecursionError):
        return {"INVALID_JSON": arguments}


def _split(delta: Delta | Seal) -> tuple[str | int, str]:
    """Which part of the message it adds to, and what."""
    if isinstance(delta, Seal):
        return "seal", ""
    if isinstance(delta, str):
        return "refusal" if isinstance(delta, RefusalText) else "", delta
    if isinstance(delta, Reasoning):
        return delta.field, delta.text
    return delta.index, delta.arguments


class ReplyWriter(ABC):
    """One request's reply. No API's stream can take anything back. So a stream is live only while
    its pieces follow one another, and ends with an error unless the reply begins with them."""

    def __init__(self, id: str, pool: str, notes: Json) -> None:
        self._id = id
        self._pool = pool
        self._notes = notes
        self._offset = 0
        self._begun = False
        self._sent = defaultdict[str | int, list[str]](list)
        self._calls: dict[int, tuple[str, str]] = {}

    @property
    def is_live(self) -> bool:
        """Whether a stream may show the engine's pieces as they come."""
        return not self._notes.get("prewarms")

    def for_client(self, answer: Answered) -> Answered | Failed:
        """Return what the client gets of the engine's answer."""
        if not self._notes.get("prewarms"):
            return answer
        nothing = {"role": "assistant", "content": ""}
        return replace(
            answer, message=nothing, finish_reason="length", output_tokens=0, reasoning_tokens=0
        )

    def add(self, offset: int, delta: Delta) -> bytes:
        if offset != self._offset or not self._may_show(delta):
            self._offset = -1
        elif size := len(delta):
            self._offset += size
            part, text = _split(delta)
            self._sent[part].append(text)
            if type(delta) is ToolDelta:
                self._calls.setdefault(delta.index, (delta.id, delta.name))
            return self._piece(delta)
        return b""

    def end(self, outcome: Answered | Failed) -> bytes:
        if isinstance(outcome, Failed):
            return self._fail(*status_of(outcome), outcome.message)
        if (rest := self._rest_of(outcome.message)) is None:
            return self.end(Failed(outcome.id, "Restarted", _RESTARTED))
        if not self._begun:  # A retry gets the stored reply's ids.
            self._id = outcome.id
        return b"".join([*map(self._piece, rest), self._finish(outcome)])

    def _rest_of(self, message: Json) -> list[Delta] | None:
        """None: it does not begin with what was sent."""
        sent, rest = {part: "".join(texts) for part, texts in self._sent.items()}, list[Delta]()
        for delta in deltas_of(message):
            part, text = _split(delta)
            if not text.startswith(before := sent.pop(part, "")):
                return None
            text = text[len(before) :]
            if not isinstance(delta, ToolDelta):
                rest.append(text if isinstance(delta, str) else replace(delta, text=text))
            elif delta.index not in self._calls:
                rest.append(delta)
            elif self._calls[delta.index] == (delta.id, delta.name):
                rest.append(ToolDelta(delta.index, "", "", text))
            else:
                return None
        return None if sent else [delta for delta in rest if delta]

    def _may_show(self, delta: Delta) -> bool:
        return True

    @staticmethod
    def error(status: int, code: str, message: str) -> Json:
        kind = "invalid_request_error" if status < 500 else "server_error"
        return {"error": {"message": message, "type": kind, "param": None, "code": code}}

    @abstractmethod
    def whole(self, answer: Answered, at: float) -> Json: ...

    @abstractmethod
    def heartbeat(self) -> bytes:
        """An event that says nothing. SDKs drop comments before an agent's idle timer sees them."""

    @abstractmethod
    def _piece(self, delta: Delta) -> bytes: ...

    @abstractmethod
    def _finish(self, answer: Answered) -> bytes: ...

    @abstractmethod
    def _fail(self, status: int, code: str, message: str) -> bytes: ...


@dataclass(slots=True)
class Block:
    index: int
    first: Delta | Seal
    texts: list[str] = field(default_factory=list)

    @property
    def text(self) -> str:
        return str("".join(self.texts))


class BlockWriter(ReplyWriter):
    """For an API whose reply is a list of blocks, of which each ends before the next begins.

    Agents run a tool as soon as its block ends. So that waits until the reply is known to be whole.
    """

    def __init__(self, id: str, pool: str, notes: Json) -> None:
        super().__init__(id, pool, notes)
        self._blocks: list[Block] = []
        self._part: str | int | None = None

    def whole(self, answer: Answered, at: float) -> Json:
        for item in (*deltas_of(answer.message), *_last_items(answer.message)):
            self._blocks.append(Block(len(self._blocks), item, [_split(item)[1]]))
        self._id = answer.id
        return self._document(answer, at)

    def heartbeat(self) -> bytes:
        return self._begin() or self._idle()

    def _rest_of(self, message: Json) -> list[Delta] | None:
        """A text or call that has begun is finished first, as its block cannot open again."""
        rest = super()._rest_of(message)
        return rest and sorted(rest, key=lambda delta: not self._may_show(delta))

    def _may_show(self, delta: Delta) -> bool:
        must_stay_whole = self._part == "" or type(self._part) is int
        return not must_stay_whole or _split(delta)[0] == self._part

    def _piece(self, delta: Delta | Seal) -> bytes:
        part, text = _split(delta)
        frames = b"" if part == self._part else self._next_block(delta)
        self._part, block = part, self._blocks[-1]
        block.texts.append(text)
        return frames + self._more(block, text) if text or isinstance(delta, Seal) else frames

    def _finish(self, answer: Answered) -> bytes:
        frames = map(self._piece, _last_items(answer.message))
        return b"".join([*frames, self._end_block(), self._last(answer)])

    def _begin(self) -> bytes:
        begun, self._begun = self._begun, True
        return b"" if begun else self._first()

    def _end_block(self) -> bytes:
        return self._close(self._blocks[-1]) if self._blocks else self._begin()

    def _next_block(self, first: Delta | Seal) -> bytes:
        frames = self._end_block()
        self._blocks.append(Block(len(self._blocks), first))
        return frames + self._open(self._blocks[-1])

    def _event(self, kind: str, /, **fields: object) -> bytes:
        data = msgspec.json.encode({"type": kind, **fields})
        return b"event: %b\ndata: %b\n\n" % (kind.encode(), data)

    @abstractmethod
    def _document(self, answer: Answered, at: float) -> Json: ...

    @abstractmethod
    def _first(self) -> bytes: ...

    @abstractmethod
    def _open(self, block: Block) -> bytes: ...

    @abstractmethod
    def _more(self, block: Block, text: str) -> bytes: ...

    @abstractmethod
    def _close(self, block: Block) -> bytes: ...

    @abstractmethod
    def _idle(self) -> bytes: ...

    @abstractmethod
    def _last(self, answer: Answered) -> bytes: ...


def _last_items(message: Json) -> list[str | Seal]:
    """What no delta tells of."""
    refusal, seal = message.get("refusal"), Seal.of(message)
    return [*([RefusalText(refusal)] if refusal else []), *([seal] if seal != Seal() else [])]
