"""Model pools and chats. A chat's calls and edits take effect in the order they were made."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache, partial
from typing import Any, TypeVar, overload

import msgspec
from msgspec import Struct

from stoker.config import SANDBOX_POOL
from stoker.errors import BadRequest, ConfigError, StokerError, TooLarge
from stoker.limits import CHAT_BYTES_MAX
from stoker.protocol.outcomes import Entry
from stoker.protocol.replies import text_of, token_limit
from stoker.protocol.transcript import Transcript
from stoker.workflow.calls import Call, ChatState, Kind, MessagesDropped
from stoker.workflow.encoding.values import Codec, Owned, codec_for, to_json
from stoker.workflow.handles import KEEP, Limits
from stoker.workflow.messages import Draft, Reply, draft, finish, system_message
from stoker.workflow.replay.futures import Future, Work, fingerprint
from stoker.workflow.replay.run import Run, current

T = TypeVar("T")


class _Said(Struct):
    content: Any = None
    refusal: Any = None


class _Packed(Struct):
    """A chat on its way to another agent. Its messages stay text, so their digests hold."""

    pool: str
    limits: Limits
    options: dict[str, Any]
    messages: list[str]


_MISCOUNT_TOKENS = 8
"""Servers leave special tokens out of a reply's count."""
_MODEL = Kind.MODEL
_NO_MESSAGES = Transcript()
_SAID = codec_for(_Said)
_MESSAGE = codec_for(dict[str, Any])


class Model:
    """A pool of model servers, with the options that its chats start from."""

    __slots__ = ("_encoded", "_limits", "_options", "pool")

    def __init__(self, pool: str, limits: Limits, options: dict[str, Any]) -> None:
        if pool == SANDBOX_POOL:
            raise ConfigError(f"{pool!r} is the pool of tools, so a model cannot have that name")
        if "messages" in options or "stream" in options:
            raise BadRequest("`messages` and `stream` are not options: Stoker sets them")
        self.pool = pool
        self._limits = limits
        self._options = options
        self._encoded = to_json(options, "a model's options")

    def _with(self, retries: int, timeout: float | None, options: dict[str, Any]) -> Model:
        if not options and retries is KEEP and timeout is KEEP:
            return self
        return Model(self.pool, self._limits.changed(retries, timeout), self._options | options)

    def chat(
        self,
        system: Any = None,
        *,
        retries: int = KEEP,
        timeout: float | None = KEEP,
        **options: Any,
    ) -> Chat:
        """Begin a chat. `options` are request fields, such as `temperature` or `max_tokens`."""
        chat = Chat(self._with(retries, timeout, options), Transcript())
        if system is not None:
            chat.add(system_message(system))
        return chat

    @overload
    def ask(self, *parts: Any, returns: type[T], **options: Any) -> Future[T]: ...
    @overload
    def ask(self, *parts: Any, **options: Any) -> Future[str]: ...
    def ask(self, *parts: Any, **options: Any) -> Future[Any]:
        """Ask once, in a chat of its own."""
        return self.chat().ask(*parts, **options)


class _Log:
    """A chat's messages. Those past `count` belong to a call that has not settled."""

    __slots__ = ("count", "state")

    def __init__(self, state: ChatState) -> None:
        self.state, state.keeper = state, id(self)
        self.count = len(state.transcript)

    def __del__(self) -> None:
        # The run keeps the state until it ends, but nothing can read these messages again.
        if self.state.keeper == id(self):
            self.state.transcript = _NO_MESSAGES

    def read(self, run: Run) -> Transcript:
        """In a worker, the messages that the host has been sent may have been blanked."""
        transcript = self.state.transcript
        if transcript.messages and not transcript.messages[0]:
            run.abandon_step(MessagesDropped())
        return transcript

    def extend(self, messages: list[bytes]) -> None:
        transcript = self.state.transcript
        size = transcript.sizes[-1] + sum(map(len, messages))
        if size > CHAT_BYTES_MAX:
            raise TooLarge(f"the chat is {size:,} bytes; CHAT_BYTES_MAX is {CHAT_BYTES_MAX:,}")
        for message in messages:
            transcript.append(message)

    def keep(self, count: int) -> None:
        # The host may still hold the longer transcript, so it is replaced and never cut.
        self.state.transcript = self.state.transcript.prefix(count)
        self.count = len(self.state.transcript)
        self.state.home_count = min(self.state.home_count, self.count)


class _Ask(Work):
    __slots__ = ("drafts", "log", "returns")
    drafts: list[Draft]
    log: _Log
    returns: Any

    def prepare(self, values: list[bytes]) -> None:
        call, transcript = self.call, self.log.state.transcript
        self.log.extend(finish(self.drafts, values))
        if not transcript.messages:
            raise BadRequest("the chat has no messages to answer")
        self.drafts = []
        call.fingerprint = fingerprint(_MODEL, call.name, call.args, transcript.digests[-1])

    def accept(self, entry: Entry) -> tuple[Any, bytes]:
        outcome = self._read(entry)
        transcript = self.log.state.transcript
        transcript.append(entry.value)
        self.log.count = len(transcript.messages)
        return outcome

    def _read(self, entry: Entry) -> tuple[Any, bytes]:
        if self.returns is Reply:
            reply = Reply(_MESSAGE.decode(entry.value, "the reply"), entry.finish_reason)
            return reply, msgspec.json.encode(reply)
        said = _SAID.decode(entry.value, "the reply")
        text = text_of(said.content)
        doubtful = entry.finish_reason != "stop" or said.refusal
        if doubtful and self.future._run.origin.loop_rules >= 2 and (why := self._cut(entry, said)):
            raise StokerError(f"{why}. `reply` gives what there is of it: {text[:200]!r}")
        if self.returns is str:
            return text, msgspec.json.encode(text)
        cut = ", cut short by its token limit," if entry.finish_reason == "length" else ""
        data = text.strip().encode()
        return codec_for(self.returns).decode(data, f"the reply{cut} {text[:200]!r}"), data

    def _cut(self, entry: Entry, said: _Said) -> str:
        """Why the text is not what was asked for, if it is not."""
        if said.refusal:
            return f"the model refused to reply, saying {str(said.refusal)[:200]!r}"
        if entry.finish_reason == "content_filter":
            return "the reply was cut short by a content filter"
        if entry.finish_reason != "length":
            return ""
        limit, made = token_limit(self.call.args), entry.timing and entry.timing.output_tokens
        if limit is None or (made and made < limit - _MISCOUNT_TOKENS):
            return "the reply was cut short by the server's own token limit, or its context's end"
        # The start of a value can be a value too, as 12 is of 1234.
        return "" if self.returns is str else "the reply was cut short by its token limit"

    def abandon(self, entry: Entry | None) -> None:
        self.log.keep(self.log.count)


class _Edit(Work):
    """A change to a chat, or a copy of it, that must wait its turn."""

    __slots__ = ("apply",)
    local = True
    apply: Callable[[list[bytes]], bytes | None]

    def prepare(self, values: list[bytes]) -> tuple[None, bytes]:
        return None, self.apply(values) or b""


@lru_cache(maxsize=1024)
def _response_format(codec: Codec) -> dict[str, Any]:
    return {"type": "json_schema", "json_schema": {"name": "reply", "schema": codec.schema()}}


def _add(log: _Log, drafts: list[Draft], values: list[bytes]) -> None:
    log.extend(finish(drafts, values))
    log.count = len(log.state.transcript)


def _pack(model: Model, log: _Log, run: Run, values: list[bytes]) -> bytes:
    messages = [message.decode() for message in log.read(run).messages]
    return msgspec.json.encode(_Packed(model.pool, model._limits, model._options, messages))


def _unpack(log: _Log, values: list[bytes]) -> None:
    messages = msgspec.json.decode(values[0], type=_Packed).messages
    _add(log, [(None, message.encode()) for message in messages], [])


class Chat(Owned):
    """A conversation with a pool. A call that fails or is cancelled leaves no trace in it."""

    __slots__ = ("_added", "_lane", "_log", "_model", "_run")

    def __init__(self, model: Model, transcript: Transcript) -> None:
        run = self._run = current("a chat")
        self._model = model
        self._log = _Log(run.add_chat(transcript))
        self._lane: list[Work] = []
        self._added: Future[Any] | None = None
        """The last edit that could fail. What follows it depends on it."""

    @overload
    def ask(self, *parts: Any, returns: type[T], **options: Any) -> Future[T]: ...
    @overload
    def ask(self, *parts: Any, **options: Any) -> Future[str]: ...
    def ask(self, *parts: Any, returns: Any = str, **options: Any) -> Future[Any]:
        """Add each part as a message, and get the reply's text, or a value of type `returns`.

        A part is text, a future, a list of parts, an OpenAI message, or any value to show as JSON.
        `options` are `retries`, `timeout`, and request fields for this call alone. A reply that is
        cut short fails with `BadReply`, unless it is text that reached the call's own `max_tokens`.
        """
        if returns is not str:
            options.setdefault("response_format", _response_format(codec_for(returns)))
        return self._ask(parts, returns, options)

    def reply(self, *parts: Any, tools: Iterable[Any] = (), **options: Any) -> Future[Reply]:
        """As `ask`, but get the whole reply. `tools` are tools, methods or OpenAI tool schemas."""
        if schemas := [tool if isinstance(tool, dict) else tool.schema() for tool in tools or ()]:
            options["tools"] = schemas
        return self._ask(parts, Reply, options)

    def _ask(self, parts: Sequence[Any], returns: Any, options: dict[str, Any]) -> Future[Any]:
        model = self._model
        holes: list[Future[Any]] = []
        if options:
            model = model._with(options.pop("retries", KEEP), options.pop("timeout", KEEP), options)
        retries, timeout_s = model._limits
        state = self._log.state
        call = Call(-1, _MODEL, model.pool, model._encoded, 0, 0.0, (), retries, timeout_s, state)
        work = _Ask(call, holes, self._lane)
        work.drafts, work.log, work.returns = draft(parts, holes), self._log, returns
        return self._submit(work, holes)

    def _submit(self, work: Work, holes: list[Future[Any]]) -> Future[Any]:
        if current("a chat") is not self._run:
            raise StokerError("this chat belongs to another agent: pass it as an argument")
        if self._added is not None:
            holes.append(self._added)
        return self._run.book.submit(work)

    def _edit(
        self, apply: Callable[[list[bytes]], bytes | None], holes: list[Future[Any]]
    ) -> Future[Any]:
        work = _Edit(Call(-1, Kind.MODEL, self._model.pool, b"", 0, 0.0), holes, self._lane)
        work.apply = apply
        return self._submit(work, holes)

    def add(self, *parts: Any) -> None:
        """Add messages without asking. If a future among them fails, so does every later call."""
        holes: list[Future[Any]] = []
        drafts = draft(parts, holes)
        if holes or self._lane:
            self._added = self._edit(partial(_add, self._log, drafts), holes)
        else:
            _add(self._log, drafts, [])

    def truncate(self, count: int) -> None:
        """Keep only the first `count` messages."""
        if count < 0:
            raise ValueError("count cannot be negative")
        log = self._log
        self._edit(lambda _: log.keep(count), [])

    def history(self) -> list[dict[str, Any]]:
        """The messages so far, without those of calls that have not settled."""
        messages = self._log.read(self._run).messages[: self._log.count]
        return [msgspec.json.decode(message) for message in messages]

    def copy(self) -> Chat:
        """A separate chat that begins as this one will be once its present calls have settled."""
        if not self._lane and self._added is None:
            return Chat(self._model, self._log.read(self._run).prefix(self._log.count))
        copy = Chat(self._model, Transcript())
        copy._added = copy._edit(partial(_unpack, copy._log), [self._as_argument()])
        return copy

    def _as_argument(self) -> Future[Any]:
        return self._edit(partial(_pack, self._model, self._log, self._run), [])

    @classmethod
    def _from_plain(cls, plain: Any) -> Chat:
        packed = msgspec.convert(plain, _Packed)
        if not isinstance(asyncio._get_running_loop(), Run):
            raise TypeError("a chat can be passed only from one agent to another")
        model = Model(packed.pool, packed.limits, packed.options)
        return Chat(model, Transcript(message.encode() for message in packed.messages))
