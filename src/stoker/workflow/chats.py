"""Model pools and chats. A chat's calls and edits take effect in the order they were made."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from copy import copy as shallow_copy
from functools import lru_cache, partial
from typing import Any, TypeVar, cast, overload

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.config import SANDBOX_POOL
from stoker.errors import BadRequest, ConfigError, StokerError
from stoker.protocol.outcomes import Entry
from stoker.protocol.replies import text_of, token_limit
from stoker.protocol.transcript import Transcript
from stoker.workflow import chat_passing
from stoker.workflow.calls import HAS_FALLBACK, Call, CallKind, ChatState, MessagesDropped
from stoker.workflow.chat_log import ChatLog
from stoker.workflow.chat_passing import Packed
from stoker.workflow.encoding import union_orders
from stoker.workflow.encoding import values as earlier
from stoker.workflow.encoding.checked import checked_codec
from stoker.workflow.encoding.codecs import Codec, codec_for, is_checked, reader_for
from stoker.workflow.encoding.holes import outcome
from stoker.workflow.encoding.purposes import PURPOSE, Purpose
from stoker.workflow.encoding.time_formats import with_time_formats
from stoker.workflow.encoding.values import Owned
from stoker.workflow.failures import CallFailed
from stoker.workflow.handles import KEEP, Duration, Limits
from stoker.workflow.messages import (
    Draft,
    Message,
    Reply,
    TokenUsage,
    draft,
    finish,
    system_message,
)
from stoker.workflow.model_options import EncodedOptions, encode_options
from stoker.workflow.prompts import NamedMessage, Prompt
from stoker.workflow.replay.futures import Future, Work, fingerprint
from stoker.workflow.replay.run import WorkflowRun, current
from stoker.workflow.rewording import readings
from stoker.workflow.rules import CARRYING_RULES, EXACT_RULES, current_rules, following

T = TypeVar("T")


class _Said(Struct):
    content: Any = None
    refusal: Any = None


_MISCOUNT_TOKENS = 8
"""Servers leave special tokens out of a reply's count."""
_MODEL = CallKind.MODEL
_SAID = earlier.codec_for(_Said)
_MESSAGE = earlier.codec_for(dict[str, Any])


def _stored(limits: Limits) -> Any:
    """Limits with no duration are stored as a pair, as in the fingerprints of older journals."""
    return limits if limits.length else limits[:2]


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
        self._encoded: dict[int, EncodedOptions] = {}
        self._request()

    def _request(self) -> EncodedOptions:
        """Sessions of any rules may share one model."""
        if (rules := current_rules()) not in self._encoded:
            self._encoded[rules] = encode_options(self._options)
        return self._encoded[rules]

    def _with(
        self, retries: int, timeout: float | None, duration: Duration, options: dict[str, Any]
    ) -> Model:
        limits = self._limits.changed(retries, timeout, duration)
        if not options and limits is self._limits:
            return self
        return Model(self.pool, limits, self._options | options)

    def chat(
        self,
        system: Any = None,
        *,
        retries: int = KEEP,
        timeout: float | None = KEEP,
        duration: Duration = KEEP,
        **options: Any,
    ) -> Chat:
        """Begin a chat. `options` are request fields, such as `temperature` or `max_tokens`."""
        chat = Chat(self._with(retries, timeout, duration, options))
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


class _Ask(Work):
    __slots__ = ("digest", "drafts", "log", "marked", "returns")
    digest: int
    drafts: list[Draft]
    marked: bytes
    log: ChatLog
    returns: Any

    def prepare(self, values: list[bytes]) -> None:
        self.log.add_prompt(finish(self.drafts, values))
        call, transcript = self.call, self.log.state.transcript
        if not transcript.messages:
            raise BadRequest("the chat has no messages to answer")
        self.drafts = []
        if self.log.unread:
            self.log.unread = [each for each in self.log.unread if each._holds_unread()]
            for each in self.log.unread:
                each._pass_to(self)
        self.digest = (self.log.marks or transcript.digests)[-1]
        call.fingerprint = fingerprint(_MODEL, call.name, self.marked, self.digest)

    def adopt(self, mark: int) -> bool:
        if self.future._run.origin.loop_rules <= 2:
            for request in union_orders.other_requests(bytes(self.marked)):
                if fingerprint(_MODEL, self.call.name, request, self.digest) == mark:
                    self.returns = union_orders.as_sent(self.returns, request)
                    return True
        return self.log.is_a_frameworks and self._adopt_prompts(mark)

    def _adopt_prompts(self, mark: int) -> bool:
        run = cast(WorkflowRun, self.future._run)
        transcript = self.log.state.transcript
        if not (prompts := run.app.prompts.values()):
            return False
        if not transcript.messages[0]:
            raise MessagesDropped
        with following(run.rules):
            for marks in readings(transcript.messages, prompts):
                digests = transcript.digests[:1]
                for each in marks:
                    digests.append(xxh3_64_intdigest(each, digests[-1]))
                if fingerprint(_MODEL, self.call.name, self.marked, digests[-1]) == mark:
                    self.log.marks = digests
                    return True
        return False

    def accept(self, entry: Entry) -> tuple[Any, bytes]:
        read = self._read(entry)
        self.log.add_reply(entry.value)
        return read

    def _read(self, entry: Entry) -> tuple[Any, bytes]:
        if self.returns is Reply:
            self.future._ending = entry.stop, entry.timing.reasoning_tokens if entry.timing else 0
            read = partial(_read_reply, entry.value, entry.finish_reason)
            data = msgspec.json.encode(reply := read())
            if (timing := entry.timing) is not None:
                cached, made = max(timing.cached_tokens, 0), max(timing.output_tokens, 0)
                reply.usage = TokenUsage(timing.prompt_tokens, cached, made)
                if current_rules() >= EXACT_RULES:
                    read = partial(read, usage=shallow_copy(reply.usage))
            return reply, outcome(data, read, mutable=True) if is_checked() else data
        said = _SAID.decode(entry.value, "the reply")
        if is_checked() and not said.refusal and type(said.content) is list:
            parts = (p for p in said.content if type(p) is dict and p.get("type") == "refusal")
            said.refusal = next((part.get("refusal") or "nothing" for part in parts), None)
        text = text_of(said.content)
        doubtful = entry.finish_reason != "stop" or said.refusal
        if doubtful and self.future._run.origin.loop_rules >= 2 and (why := self._cut(entry, said)):
            raise StokerError(f"{why}. `reply` gives what there is of it: {text[:200]!r}")
        if self.returns is str:
            return text, msgspec.json.encode(text)
        cut = ", cut short by its token limit," if entry.finish_reason == "length" else ""
        data = text.strip().encode()
        return codec_for(self.returns).read_reply(data, f"the reply{cut} {text[:200]!r}")

    def _cut(self, entry: Entry, said: _Said) -> str:
        """Why the text is not what was asked for, if it is not."""
        if said.refusal:
            return f"the model refused to reply, saying {str(said.refusal)[:200]!r}"
        if entry.finish_reason == "content_filter":
            return "the reply was cut short by a content filter"
        if entry.finish_reason != "length":
            return ""
        limit = token_limit(self.call.args)
        made = entry.timing.output_tokens if entry.timing else -1
        if not is_checked():
            short = limit is None or 0 < made < limit - _MISCOUNT_TOKENS
        elif limit is not None and made < 0:
            return "the reply was cut short, and the server did not count its tokens to show why"
        else:
            short = limit is None or made < limit - min(_MISCOUNT_TOKENS, limit // 8)
        if short:
            return "the reply was cut short by the server's own token limit, or its context's end"
        # The start of a value can be a value too, as 12 is of 1234.
        return "" if self.returns is str else "the reply was cut short by its token limit"

    def step_aside(self) -> None:
        log = self.log
        log.state = ChatState(log.shared.number, log.shared.transcript, home_count=log.count)
        log.keep(log.count)

    def abandon(self, entry: Entry | None) -> None:
        log, edited = self.log, self.log.state
        log.state, log.shared.transcript = log.shared, edited.transcript
        log.shared.home_count = min(log.shared.home_count, edited.home_count)
        log.keep(log.count)


def _read_reply(message: bytes, finish_reason: str, usage: TokenUsage | None = None) -> Reply:
    reply = Reply(Message(_MESSAGE.decode(message, "the reply")), finish_reason)
    if usage is not None:
        reply.usage = shallow_copy(usage)
    return reply


class _Edit(Work):
    """A change to a chat, or a copy of it, that must wait its turn."""

    __slots__ = ("apply",)
    local = True
    apply: Callable[[list[bytes]], bytes | None]

    def prepare(self, values: list[bytes]) -> tuple[None, bytes]:
        return None, self.apply(values) or b""


@lru_cache(maxsize=1024)
def _response_format(codec: Codec, is_exact: bool) -> dict[str, Any]:
    schema = with_time_formats(codec.kind, codec.schema()) if is_exact else codec.schema()
    return {"type": "json_schema", "json_schema": {"name": "reply", "schema": schema}}


def _add(log: ChatLog, drafts: list[Draft], given: list[Future[Any]], values: list[bytes]) -> None:
    log.add(finish(drafts, values))
    log.unread += (each for each in given if each._holds_unread())


def _pack(
    model: Model, log: ChatLog, run: WorkflowRun, purpose: Purpose | None, _: Any = None
) -> bytes:
    log.mark_read()
    options = msgspec.json.decode(model._request()[0]) if is_checked() else model._options
    packed, passed = Packed(model.pool, _stored(model._limits), options, []), None
    if purpose is None or purpose is Purpose.RESULT:
        packed.continues = chat_passing.continued(log, run) if purpose else None
        packed.messages = chat_passing.by_value(log, packed.continues[1] if packed.continues else 0)
    else:
        packed.reference, passed = chat_passing.by_reference(log, run)
    data = msgspec.json.encode(packed)
    if not is_checked():
        return data
    made = outcome(data, partial(checked_codec(Chat).decode, data, "a chat", sealed=True), False)
    made.chat = passed
    if passed and purpose is Purpose.CHILD_THAT_MAY_RETURN_THEM:
        made.originals = [chat_passing.keep_original(passed.key, log, run)]
    return made


def _hand_over(log: ChatLog, copy: ChatLog, run: WorkflowRun, _: Any = None) -> None:
    copy.begin_as(log, log.count)
    copy.unread += log.unread
    copy.source = None
    log.note_fork(copy.state, run)


class _Addition:
    """An `add` that could fail. Later calls fail with it, until one of those has been seen."""

    __slots__ = ("_known", "_sources", "barriers", "edit", "least", "place")

    def __init__(self, edit: Future[Any], sources: list[Future[Any]], place: Future[Any]) -> None:
        self.edit = edit
        self.place = place
        """It is done when the `add`'s turn has come, with the chat's length then as its data."""
        self.barriers: tuple[Future[Any], ...] = ()
        """One for each `truncate` before that. It fails if that leaves a failed `add` in place."""
        self.least = math.inf
        """The least count among those."""
        self._sources = [each for each in sources if not each.cancelled()]
        self._known = _looks_at(edit)
        """What the agent knew before it called `add` says nothing of that `add`."""

    @property
    def needed(self) -> Future[Any]:
        return self.barriers[-1] if self.barriers else self.edit

    def matters(self) -> bool:
        if self.needed.done() and self.needed._exception is None:
            return False
        if not self.edit.done():
            return True
        if self.edit._exception is None:
            return False
        if current_rules() < EXACT_RULES and any(each.cancelled() for each in self._sources):
            return False
        return sum(map(_looks_at, (self.edit, *self.barriers))) == self._known

    def is_removed_by(self, count: int) -> bool:
        """Whether truncating to `count` removes this `add`, whose turn must have come."""
        if self.place._exception or int(self.place._data) < count:
            return False
        if not any(each._log_traceback for each in self._sources):
            self.edit._log_traceback = False
        return True

    def seen_through(self, edit: Future[Any]) -> _Addition:
        """The same `add` for a copy of the chat. `edit` fails with it, and has its own looks."""
        edit._consumers = []  # Only the original can be an unhandled failure.
        same = _Addition(edit, self._sources, self.place)
        same.least = self.least
        return same

    def behind(self, barrier: Future[Any], count: int) -> _Addition:
        """Copies of a chat share their additions, so this one stays as it is."""
        later = shallow_copy(self)
        later.barriers, later.least = (*self.barriers, barrier), count
        return later


def _truncate(
    log: ChatLog, count: int, blocked: list[tuple[_Addition, Future[Any]]], _: Any
) -> None:
    log.keep(count)
    for addition, barrier in blocked:
        if not addition.is_removed_by(count) and addition.needed._exception and barrier._work:
            barrier._work.depend_on_failed(addition.needed)


def _looks_at(edit: Future[Any]) -> int:
    return error._looks[0] if isinstance(error := edit._exception, CallFailed) else 0


class Chat(Owned):
    """A conversation with a pool. A call that fails or is cancelled leaves no trace in it."""

    __slots__ = ("_added", "_additions", "_call_queue", "_log", "_model", "_run")

    def __init__(self, model: Model, seed: int = 0) -> None:
        run = self._run = current("a chat")
        self._model = model
        self._log = ChatLog(run.add_chat(Transcript(seed=seed)), run.rules >= CARRYING_RULES)
        self._call_queue: list[Work] = []
        self._added: Future[Any] | None = None
        """An edit that all that follows it depends on."""
        self._additions: list[_Addition] = []

    @overload
    def ask(self, *parts: Any, returns: type[T], **options: Any) -> Future[T]: ...
    @overload
    def ask(self, *parts: Any, **options: Any) -> Future[str]: ...
    def ask(self, *parts: Any, returns: Any = str, **options: Any) -> Future[Any]:
        """Add each part as a message, and get the reply's text, or a value of type `returns`.

        A part is text, a future, a list of parts, an OpenAI message, or any value to show as JSON.
        `options` are `retries`, `timeout`, `duration`, and request fields for this call alone. A
        reply that is cut short fails with `BadReply`, unless it is text that reached the call's
        own `max_tokens`.
        """
        if returns is not str:
            codec = reader_for(returns, "the reply")
            wanted = _response_format(codec, current_rules() >= EXACT_RULES)
            options.setdefault("response_format", wanted)
        return self._ask(parts, returns, options)

    def reply(self, *parts: Any, tools: Iterable[Any] = (), **options: Any) -> Future[Reply]:
        """As `ask`, but get the whole reply. `tools` are tools, methods or OpenAI tool schemas."""
        return self._ask(parts, Reply, options, [*(tools or ())])

    def _ask(
        self, parts: Sequence[Any], returns: Any, options: dict[str, Any], tools: Sequence[Any] = ()
    ) -> Future[Any]:
        model = self._model
        holes: list[Future[Any]] = []
        has_fallback = False
        if options:
            has_fallback = options.pop(HAS_FALLBACK, False)
            retries, timeout = options.pop("retries", KEEP), options.pop("timeout", KEEP)
            model = model._with(retries, timeout, options.pop("duration", KEEP), options)
        if "model" in model._options and is_checked():
            raise BadRequest("`model` is not an option: give that model a pool of its own")
        retries, timeout_s, length = model._limits
        state = self._log.shared
        data, marked = encode_options(model._options, tools) if tools else model._request()
        call = Call(
            -1, _MODEL, model.pool, data, 0, 0.0, (), retries, timeout_s, state, None, length
        )
        call.has_fallback = has_fallback
        work = _Ask(call, holes, self._call_queue)
        work.drafts, work.log, work.returns = draft(parts, holes), self._log, returns
        work.marked = marked
        holes += self._needed_edits()
        return self._submit(work, holes)

    def _needed_edits(self) -> list[Future[Any]]:
        self._additions = [each for each in self._additions if each.matters()]
        return [each.needed for each in self._additions]

    def _submit(self, work: Work, holes: list[Future[Any]]) -> Future[Any]:
        if current("a chat") is not self._run:
            raise StokerError("this chat belongs to another agent: pass it as an argument")
        if self._added is not None:
            holes.append(self._added)
        return self._run.pending.submit(work)

    def _edit(
        self, apply: Callable[[list[bytes]], bytes | None], holes: list[Future[Any]]
    ) -> Future[Any]:
        work = _Edit(
            Call(-1, CallKind.MODEL, self._model.pool, b"", 0, 0.0), holes, self._call_queue
        )
        work.apply = apply
        return self._submit(work, holes)

    def add(self, *parts: Any) -> None:
        """Add messages without asking. If a future among them fails, none is added, and the chat's
        calls fail too until the agent has seen one of them fail, or truncates the `add` away."""
        holes: list[Future[Any]] = []
        drafts = draft(parts, holes)
        if not holes and not self._call_queue:
            _add(self._log, drafts, [], [])
        elif is_checked():
            log = self._log
            place = self._edit(lambda _: b"%d" % log.count, [])
            edit = self._edit(partial(_add, log, drafts, holes), holes)
            self._additions.append(_Addition(edit, holes, place))
        else:
            self._added = self._edit(partial(_add, self._log, drafts, holes), holes)

    def truncate(self, count: int) -> None:
        """Keep only the first `count` messages."""
        if count < 0:
            raise ValueError("count cannot be negative")
        blocked: list[tuple[_Addition, Future[Any]]] = []
        self._edit(partial(_truncate, self._log, count, blocked), [])
        additions, self._additions = self._additions, []
        for each in additions:
            if each.place.done() and each.is_removed_by(count):
                continue
            if not each.place.done() and count < each.least:
                blocked.append((each, barrier := self._edit(lambda _: None, [])))
                each = each.behind(barrier, count)
            self._additions.append(each)

    def history(self) -> list[Message]:
        """The messages so far, without those of calls that have not settled."""
        log = self._log
        while log.source is not None:
            log = log.source
        messages = log.read().messages[: log.count]
        log.mark_read()
        history = [Message(msgspec.json.decode(message)) for message in messages]
        for at, named in log.named.items():
            if at < len(history):
                history[at]["content"] = named.fields["content"]
        return history

    def copy(self) -> Chat:
        """A separate chat that begins as this one will be once its present calls have settled."""
        copy = Chat(self._model)
        if not self._call_queue and self._added is None and not self._needed_edits():
            _hand_over(self._log, copy._log, self._run)
            return copy
        if exact := self._run.rules >= EXACT_RULES:
            copy._log.source = self._log
        handed = self._edit(partial(_hand_over, self._log, copy._log, self._run), [])
        copy._added = copy._edit(lambda _: None, [handed])
        copy._additions = [each for each in self._additions if each.matters()]
        if exact:
            copy._additions = [
                each.seen_through(copy._edit(lambda _: None, [each.needed]))
                for each in copy._additions
            ]
        return copy

    def _has_its_prompts_in(self, prompts: Mapping[str, Prompt]) -> bool:
        try:
            return all(
                NamedMessage.unpack(it.packed(), prompts).fields["content"].fields
                <= it.fields["content"].fields
                for it in self._log.named.values()
            )
        except KeyError:
            return False

    def _refer(self) -> bytes:
        """Its calls must have settled."""
        return _pack(self._model, self._log, self._run, Purpose.RESTART)

    def _as_argument(self) -> Future[Any]:
        pack = partial(_pack, self._model, self._log, self._run, PURPOSE.get())
        return self._edit(pack, self._needed_edits())

    @classmethod
    def _for_passing_on(cls, plain: Any) -> Any:
        run = asyncio._get_running_loop()
        return chat_passing.made_whole(plain, run) if isinstance(run, WorkflowRun) else plain

    @classmethod
    def _from_plain(cls, plain: Any, is_a_frameworks: bool = False) -> Chat:
        packed = msgspec.convert(plain, Packed)
        if not isinstance(asyncio._get_running_loop(), WorkflowRun):
            raise TypeError("a chat can be passed only from one agent to another")
        chat = Chat(Model(packed.pool, packed.limits, packed.options))
        if is_a_frameworks:
            chat._log.give_to_a_framework()
        chat_passing.fill(chat._log, chat._run, packed)
        return chat
