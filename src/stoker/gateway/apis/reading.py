"""What the translations into chat messages have in common."""

from base64 import b64decode, b64encode
from dataclasses import dataclass, field
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from stoker.api.checks import check_value
from stoker.errors import BadRequest
from stoker.protocol.deltas import REASONING_FIELDS, reasoning_of
from stoker.protocol.replies import text_of

Json = dict[str, Any]
S = TypeVar("S", bound=Struct)

_SEALED = "stoker."
_SHOWN = ("role", "content", "tool_calls", "refusal")
_SHOWN_OF_CALLS = ("id", "type", "function", "index")
_LABELS = frozenset(
    {
        # What clients and providers note on an earlier reply
        "annotations", "caller", "citations", "created_by", "id", "index",
        "internal_chat_message_metadata_passthrough", "logprobs", "metadata", "parsed",
        "parsed_arguments", "parsed_output", "phase", "provider_data", "status", "type",
        # How a provider caches, loads and shows things
        "cache_control", "defer_loading", "display", "eager_input_streaming",
        "prompt_cache_breakpoint",
    }
)  # fmt: skip
"""The fields inside blocks, items and tools that may be dropped, as they change no answer."""


def read_fields(fields: Json, kind: type[S]) -> S:
    try:
        return msgspec.convert(fields, kind)
    except msgspec.ValidationError as error:
        raise BadRequest(f"the gateway cannot carry this request: {str(error)[:200]}") from None


def take_fields(fields: Json, kind: type[S]) -> S:
    """Removes those that `kind` has. The others are judged as those of a chat completion."""
    read = read_fields(fields, kind)
    for name in kind.__struct_fields__:
        _refuse_unread(name, fields.pop(name, None), getattr(read, name))
    return read


def _refuse_unread(where: str, sent: Any, read: object) -> None:
    """An empty field asks for nothing. Clients send many, so structs cannot just forbid them."""
    if isinstance(read, list) and sent:
        for pair in zip(sent, read, strict=True):
            _refuse_unread(where, *pair)
    elif isinstance(read, Struct):
        for name, value in sent.items():
            if name in read.__struct_encode_fields__:
                _refuse_unread(name, value, getattr(read, name, None))
            elif value and name not in _LABELS:
                raise BadRequest(f"the gateway does not pass on `{name[:80]}` in `{where}`")


def check_callers(allowed: list[str] | None) -> None:
    if allowed is not None and "direct" not in allowed:
        raise BadRequest("engines call tools only directly, so `allowed_callers` needs `direct`")


def given(**fields: object) -> Json:
    return {name: value for name, value in fields.items() if value is not None}


def text_part(text: str) -> Json:
    return {"type": "text", "text": text}


def function(name: str, **fields: object) -> Json:
    return {"type": "function", "function": given(name=name, **fields)}


def ask_for_count(fields: Json) -> None:
    """Only the engine knows its template and its tokens, and any engine counts a real prompt."""
    fields.update(max_tokens=1, stream=False)


def asks_to_prewarm(fields: Json) -> bool:
    return type(options := fields.get("prompt_cache_options")) is dict and bool(
        options.get("prewarm")
    )


def prewarm(fields: Json) -> Json:
    """Ask only that the prompt be cached, and return the writer's notes. No engine takes a limit of
    zero, so it makes one token, which the client does not get."""
    for name in ("max_completion_tokens", "min_tokens"):
        fields.pop(name, None)
    fields["max_tokens"] = 1
    return {"prewarms": True}


def loaded(tools: list[str]) -> Json:
    """Return the result of a search for tools. The engine has their definitions with the others."""
    return text_part(f"You can now call: {', '.join(tools)}" if tools else "No tool was found.")


class Seal(Struct, omit_defaults=True):
    """What an engine needs back of its reply, and the client's API has no place for. It travels as
    the client's opaque signature. It is no secret, and is trusted no more than the request."""

    field: str = ""
    """The engine's name for the reasoning."""
    fields: Json = {}
    parts: list[Any] = []
    calls: dict[str, Json] = {}
    """The further fields of tool calls, by id."""

    @classmethod
    def of(cls, message: Json) -> "Seal":
        reasoning, calls = reasoning_of(message), message.get("tool_calls") or ()
        told = reasoning.text if reasoning else None if calls else ""
        content = message.get("content")
        more = {c["id"]: {k: v for k, v in c.items() if k not in _SHOWN_OF_CALLS} for c in calls}
        return cls(
            fields={
                name: value
                for name, value in message.items()
                if name not in _SHOWN and not (name in REASONING_FIELDS and value == told)
            },
            parts=[p for p in content if not text_of([p])] if type(content) is list else [],
            calls={id: fields for id, fields in more.items() if fields},
        )

    @classmethod
    def read(cls, text: str | None) -> "list[Seal]":
        """Empty if another provider made it. LangChain can join all of a reply's into one text."""
        if not (text and text.startswith(_SEALED)):
            return []
        try:
            each = (b64decode(part, validate=True) for part in text.split(_SEALED)[1:])
            return [msgspec.json.decode(check_value("a signature", it), type=cls) for it in each]
        except (ValueError, msgspec.DecodeError):
            raise BadRequest("the signature of earlier reasoning has been altered") from None

    def __str__(self) -> str:
        return _SEALED + b64encode(msgspec.json.encode(self)).decode()


@dataclass(slots=True)
class Landmarks:
    """What a translation notes about the items of its request's list, for `gateway.outlines`."""

    reply_ends: list[tuple[int, int]] = field(default_factory=list)
    """Each is a number of items that end with a reply, and the number of messages that they make.
    They make the same messages in any request in which that reply is noted too."""
    opening: list[int] = field(default_factory=list)
    """The items that are joined into the first message."""
    joined: int = 0
    """1 if there is such a message."""
    settings: list[int] = field(default_factory=list)
    """The items that change the tools or another option."""


LANDMARKS = "landmarks"
"""Their key among a translation's notes."""


class ChatBuilder:
    """Makes chat messages of items that come one by one. A longer list of items gives a longer
    list of the same messages, so that a chat goes on matching its cache."""

    def __init__(self) -> None:
        self._messages: list[Json] = []
        self._reply: Json | None = None
        self._seals: list[Seal] = []
        self._media: list[Json] = []
        self._interjection: Json | None = None
        self.landmarks = Landmarks()

    def begin_item(self, number: int, is_system: bool, may_cut: bool) -> None:
        """`may_cut`: no later item can change what the earlier ones have made."""
        if is_system and [m["role"] for m in self._messages[:2]] in ([], ["system"]):
            self.landmarks.opening.append(number)
        if may_cut and self._reply is not None:
            self._unmark_reply()
            self.landmarks.reply_ends.append((number, len(self._messages)))

    def _unmark_reply(self) -> None:
        if (ends := self.landmarks.reply_ends) and ends[-1][1] == len(self._messages):
            ends.pop()

    def say(self, role: str, parts: list[Json]) -> None:
        if role == "assistant":
            self._open_reply()["content"] += parts
            return
        self._close()
        if role == "system" and [m["role"] for m in self._messages[:2]] == ["system"]:
            self._messages[0]["content"] += parts  # Many templates take only one.
        elif role == "user" and self._interjection and self._messages[-1] is self._interjection:
            self._interjection["content"] += parts
        else:
            self._messages.append({"role": role, "content": parts})

    def interject(self, parts: list[Json]) -> None:
        """Say something of the gateway's own, as a user. It makes one message with the user's
        messages on either side, since some templates need roles to alternate."""
        self._close()
        run = []
        while self._messages and self._messages[-1]["role"] == "user":
            run.append(self._messages.pop()["content"])
        earlier = [part for content in reversed(run) for part in content]
        self._interjection = {"role": "user", "content": earlier + parts}
        self._messages.append(self._interjection)

    def check_readable(self, opaque: str) -> None:
        if not Seal.read(opaque):
            raise BadRequest("the chat has reasoning that another provider encrypted: leave it out")

    def reason(self, text: str, opaque: str | None) -> None:
        seals = Seal.read(opaque)
        if opaque and not text:
            self.check_readable(opaque)
        if text:
            reply = self._open_reply()
            name = next((seal.field for seal in seals if seal.field), REASONING_FIELDS[0])
            if name not in REASONING_FIELDS:
                raise BadRequest("the signature of earlier reasoning has been altered")
            reply.setdefault(name, []).append(text)
        if seals:
            self._open_reply()
            self._seals += seals

    def call(self, id: str, name: str, arguments: str) -> None:
        call = {"id": id} | function(name, arguments=arguments)
        self._open_reply().setdefault("tool_calls", []).append(call)

    def answer(self, id: str, parts: list[Json]) -> None:
        """Templates show only the text of a tool's result, so its media follow as a user's."""
        self._close_reply()
        texts = [part for part in parts if part["type"] == "text"]
        self._media += (part for part in parts if part["type"] != "text")
        self._messages.append({"role": "tool", "tool_call_id": id, "content": texts})

    def finish(self) -> list[Json]:
        self._close()
        self.landmarks.joined = int([m["role"] for m in self._messages[:1]] == ["system"])
        for message in self._messages:
            parts = message["content"]
            if all(type(part) is dict and part.keys() == {"type", "text"} for part in parts):
                message["content"] = "\n\n".join([text_of([part]) for part in parts])
        return self._messages

    def _open_reply(self) -> Json:
        if self._reply is None:
            self._close()
            self._reply = {"role": "assistant", "content": []}
            self._messages.append(self._reply)
        else:
            self._unmark_reply()  # It goes on.
        return self._reply

    def _close_reply(self) -> None:
        if (reply := self._reply) is None:
            return
        for name in reply.keys() & REASONING_FIELDS:
            reply[name] = "".join(reply[name])
        calls = {call["id"]: call for call in reply.get("tool_calls", ())}
        reply["content"][:0] = [part for seal in self._seals for part in seal.parts]
        for seal in self._seals:
            reply |= {name: value for name, value in seal.fields.items() if name not in reply}
            for id, fields in seal.calls.items():
                calls.get(id, {}).update(fields)
        self._reply, self._seals = None, []

    def _close(self) -> None:
        self._close_reply()
        if self._media:
            self._messages.append({"role": "user", "content": self._media})
            self._media = []
