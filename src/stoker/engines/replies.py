"""Reads the OpenAI chat API's replies, whole or streamed, into one assistant message.

A stream is put together only if it is regular: one choice, made of deltas, with nothing after its
finish reason. Any other raises `IrregularStream`, and is never guessed at.
"""

import json
from codecs import BOM_UTF8
from typing import Any

import msgspec
from msgspec import Struct

from stoker import limits
from stoker.control.executors import Completion
from stoker.engines import repeats
from stoker.engines.bodies import ABSENT, ReplyBody, ReplyChoice, decode_halves, decode_reply
from stoker.engines.deltas import Fields, join_fields, join_text, says_something
from stoker.engines.endings import (
    CONTENT_FILTER,
    LENGTH,
    TOOL_CALLS,
    WHOLE,
    check_ending,
    meaning_of,
)
from stoker.engines.evidence import StreamEvidence
from stoker.engines.failures import (
    BAD_REPLY,
    BAD_REQUEST,
    BROKEN_STREAM,
    EMPTY_REPLY,
    ENGINE_ERROR,
    EngineError,
    IrregularStream,
    UnvouchedStream,
    from_error,
    from_status,
)
from stoker.engines.http import ReplyTooLarge
from stoker.engines.live import Halves, coalesce
from stoker.engines.options import offered_tools, stops_at, wants_several
from stoker.engines.plain import COUNT_MAX, EchoCutter, PlainEvent, last_delta, read_run
from stoker.engines.repeats import Form, Found, Repeats
from stoker.engines.tallies import TokenTally
from stoker.engines.toolcalls import ToolCalls, stops_short
from stoker.protocol.deltas import REASONING_FIELDS, Delta, Reasoning, ToolDelta, reasoning_of
from stoker.protocol.outcomes import OK, Result, Retry, Timing
from stoker.protocol.replies import BYTES_PER_TOKEN_GUESS, fix_surrogates, text_of, token_limit

UNCOUNTED = -1
"""The `output_tokens` of a cut reply that has no count. `ask` must not go by a guess."""
_EVENT_END = b"\n\n"
_VLLM = "vllm-"
"""From 0.20 its `system_fingerprint` begins so, and goes on with its version."""
_OVERSHOOT_TOKENS = 8
"""A server that makes several tokens in a step may pass its limit by a few."""

_NOTHING: tuple[object, ...] = (None, "", [], {})
_NOT_KEPT = frozenset({"role", "index", "token_id", "tool_calls", "function_call"})
_SOURCES = ("role", "annotations", "citations")
_KEPT_EMPTY = ("reasoning_content", "")
"""DeepSeek refuses a tool call that comes back without this field, even an empty one."""


def _broken() -> EngineError:
    return EngineError(BROKEN_STREAM, "the stream ended before the reply did", Retry.FREE)


def _most(before: int, count: Any) -> int:
    """Counts only grow in a stream, so a chunk that lacks one, or has a zero, takes none back."""
    sound = type(count) in (int, float) and 0 <= count < COUNT_MAX
    return max(before, int(count)) if sound else before


def _count_so_far(body: ReplyBody) -> int:
    counted = _most(0, body.usage and body.usage.completion_tokens)
    return _most(counted, body.timings and body.timings.predicted_n)


def _is_made(fields: Fields | None) -> bool:
    """Whether a piece took the model any tokens. Its sources are listed by the server."""
    return any(value and name not in _SOURCES for name, value in (fields or {}).items())


def _filtered(results: Any) -> bool:
    """Azure gives a verdict for each category."""
    verdicts = results.values() if isinstance(results, dict) else ()
    return any(isinstance(verdict, dict) and verdict.get("filtered") for verdict in verdicts)


class ReplyReader(Struct, eq=False):
    """Fed a whole response, or a stream in any pieces. Each method may raise `EngineError`, or
    `RecursionError`."""

    _completion: Completion
    _wary: bool = False
    """A stream that may hold tool calls is given up as soon as it looks like a vLLM's."""
    evidence: StreamEvidence | None = None
    """What must show that its stream is whole. None: the operator vouches for that."""
    vllm: str | None = None
    """The release of the vLLM that made it, if it shows one. Empty: it does not say which."""
    model: str = ""
    """The model that it names, if any."""
    begun: bool = False
    in_doubt: bool = False
    """Set by `result`: a tool call stops short, though the server said that the reply was whole."""
    unproven: bool = False
    """Set by `result`: it has tool calls, and only its finish reason says that they are all."""
    last_token: int | None = None
    _stopped: bool = False
    """The server named the stop string or token that ended it."""
    _stop: str = ""
    tally: TokenTally = msgspec.field(default_factory=TokenTally)
    _rest: bytes = b""
    _done: bool = False
    _failing: bool = False
    """An `error` event has begun, and its data is to come."""
    _streamed: bool = False
    _halves: Halves | None = None
    """None: all its characters have been whole."""
    _untold: list[Delta] = []
    _told: Delta | None = None
    """The last piece that its listener has had."""
    _run: bytes = b""
    """The last plain events, if they said more than text and `_latest` has yet to show it."""
    _form: Form | None = None
    """That of the last event, if it was plain."""
    _formless: int = 0
    """How many events in a row have repeated none."""
    _echo: EchoCutter = msgspec.field(default_factory=EchoCutter)
    _progressed: bool = False
    """What it is being fed has said something, though perhaps nothing that can be shown."""
    _texts: list[str] = []
    """The content's pieces since the last that was not plain text."""
    _pieces: list[Fields] = []
    _calls: ToolCalls | None = None
    _latest: Fields | None = None
    """The last piece that said more than text. A keep-alive may repeat it."""
    _summary: Fields | None = None
    """Perplexity streams the message so far beside each delta, and MiniMax ends with it."""
    _finish_reason: str = ""
    _cut_by: str = ""
    """The engine's own word for an ending that was not the model's. It overrules a proxy's."""
    _output_tokens: int = UNCOUNTED
    _total_tokens: int = 0
    _timing: Timing = msgspec.field(default_factory=Timing)

    def feed_whole(self, body: bytes, framed: bool) -> None:
        """A body that is not `framed` ended where its connection did."""
        try:
            self._read(body or b"null")
        except EngineError as error:
            unreadable = error.kind == BAD_REPLY and not framed
            if unreadable and stops_short(body.decode(errors="replace")):
                raise _broken() from None
            raise
        if not (body or framed):
            raise _broken()

    def feed_events(self, piece: bytes) -> bool:
        """Returns whether the reply has begun."""
        if not self._streamed or self._echo.is_inside:
            piece = self._echo.cut(piece)
        piece, self._rest, self._progressed = self._rest + piece, b"", False
        if (end := piece.rfind(_EVENT_END)) >= 0:
            end += len(_EVENT_END)
            self._read_events(piece[:end])
            piece = piece[end:]
        if piece:
            self._read_lines(piece)
        if self._untold:
            self._tell()
        elif self._progressed and self._completion.on_progress:
            self._completion.on_progress()
        return self.begun

    def lend(self) -> Repeats | None:
        """Nothing may be fed until this is taken back."""
        form, last, show = self._form, self._told, self._completion.on_text
        if form is None or last is None or show is None or self._rest:
            return None
        if type(last) is ToolDelta:
            assert self._calls is not None
            last = self._calls.extend([])
        return Repeats(form.literals, form.holes, self.tally.count, last, show)

    def take_back(self, lent: Repeats) -> None:
        if lent.found:
            self._add_repeats(lent.texts, lent.listed, lent.found, lent.last_events())
            self._told = self._untold.pop()

    def _read_events(self, events: bytes) -> None:
        """An event that repeats no form is read by itself, and may give the next one."""
        while events and self._formless < repeats.FORM_TRIES:
            size = self._read_repeats(events, self._form) if self._form else 0
            if not size:
                size = events.find(_EVENT_END) + len(_EVENT_END)
                if size < len(_EVENT_END):  # What is left is the odd line break of three.
                    break
                self._formless += 1
                if self._read_run(event := events[:size]):
                    self._form = repeats.form_of(event, self._untold[-1])
                else:
                    self._read_lines(event)
            events = events[size:]
        if events:
            self._form = None
            self._read_halves(events)

    def _read_repeats(self, events: bytes, form: Form) -> int:
        """Reads those at the start that have this form, and returns their size."""
        found = repeats.scan(events, form.literals, form.holes, self.tally.count)
        if not (size := found[0]):
            return 0
        try:
            texts = repeats.decode_texts(found[1])
        except (msgspec.DecodeError, UnicodeDecodeError):
            self._formless = repeats.FORM_TRIES
            return 0
        self._add_repeats(texts, found[2], found, events[:size])
        return size

    def _add_repeats(self, texts: list[str], listed: int, last: Found, events: bytes) -> None:
        token, count, total = last[3:]
        self.tally.add_run(listed, count, texts[-1])
        if count > self._output_tokens and count:
            self._output_tokens = count
        if total > self._total_tokens:
            self._total_tokens = total
        if listed:
            self.last_token = token
        self._formless = 0
        self._add_run(self._untold[-1] if self._untold else self._told, texts, events)

    def _read_halves(self, events: bytes) -> None:
        """Events that are not one run are halved, since few of them are other than plain."""
        if self._read_run(events):
            return
        half = len(events) // 2
        if (middle := events.rfind(_EVENT_END, 0, half)) < 0:
            middle = events.find(_EVENT_END, half, -len(_EVENT_END))
        if middle < 0:
            return self._read_lines(events)
        middle += len(_EVENT_END)
        self._read_halves(events[:middle])
        self._read_halves(events[middle:])

    def _read_run(self, events: bytes) -> bool:
        """Does what `_read_lines` would, if the events are plain. False: it has changed nothing."""
        if self._done or self._finish_reason or self._failing or self._halves is not None:
            return False
        last = self._untold[-1] if self._untold else self._told
        if last is None or (found := read_run(events, last)) is None:
            return False
        (run, texts), calls = found, self._calls
        first = run[0].choices[0].delta
        if first.tool_calls and not (calls and calls.is_open(first.tool_calls[0].index)):
            return False
        if not self._count_run(run, texts[-1]):
            return False
        self._add_run(last, texts, events)
        if type(last) is Reasoning:  # Some releases send it under both names.
            said = (event.choices[0].delta for event in run)
            self._pieces[-len(run) :] = (
                {name: text for name in REASONING_FIELDS if (text := getattr(each, name))}
                for each in said
            )
        return True

    def _add_run(self, last: Delta | None, texts: list[str], events: bytes) -> None:
        delta: Delta
        if type(last) is str:
            self._texts += texts
            delta, self._run = "".join(texts), b""
        elif type(last) is Reasoning:
            self._pieces += [{last.field: text} for text in texts]
            delta, self._run = Reasoning("".join(texts), last.field), events
        else:
            assert self._calls is not None
            delta, self._run = self._calls.extend(texts), events
        self._untold.append(delta)

    def _count_run(self, run: list[PlainEvent[Any]], said: str) -> bool:
        """False: the counts need a closer look, and nothing has changed."""
        tally, listed, last_token = self.tally, 0, self.last_token
        count = tally.count
        for event in run:
            if tokens := event.choices[0].token_ids:
                listed, last_token = listed + len(tokens), tokens[-1]
            if (usage := event.usage) is None:
                if self.evidence:
                    return False
            elif usage.completion_tokens == count + (len(tokens) if tokens else 1):
                count = usage.completion_tokens
            else:
                return False
        tally.add_run(listed, count, said)
        self._output_tokens = max(self._output_tokens, count or UNCOUNTED)
        if usage := run[-1].usage:
            self._timing.prompt_tokens = max(self._timing.prompt_tokens, usage.prompt_tokens)
            self._total_tokens = max(self._total_tokens, usage.total_tokens)
        self.last_token, self.model = last_token, run[-1].model or self.model
        return True

    def _read_lines(self, piece: bytes) -> None:
        if self._run:  # A repeat of its last event must be known for one.
            self._latest, self._run = last_delta(self._run), b""
            self._latest.pop("content", None)
            self.tally.add_run(0, self.tally.count, repr(self._latest))
        *lines, self._rest = piece.split(b"\n")
        if lines:
            self._form = None
        if lines and not self._streamed:
            self._streamed, lines[0] = True, lines[0].removeprefix(BOM_UTF8)
        latest = self._latest
        for line in lines:
            name, _, value = line.partition(b":")
            value = value.strip()
            # llama.cpp has `error` as the field's name. In each form `[DONE]` may follow.
            if name == b"error" or (name == b"data" and self._failing):
                raise self._blame(from_status(None, value))
            if name == b"event":
                self._failing = value == b"error"
            elif name == b"data" and value == b"[DONE]":
                self._done = True
            elif name == b"data" and value:
                self._read(value)
        self._progressed |= self._latest != latest

    @property
    def has_ended(self) -> bool:
        """Whether the stream has said so itself, whatever becomes of its connection."""
        return bool(self._done or self._finish_reason)

    def end_events(self, reset: bool) -> None:
        """`reset`: the connection broke before HTTP had ended the response."""
        rest = self._rest.decode(errors="replace").strip()
        if rest.endswith(("}", "]")) and not stops_short(rest):  # It may lack its line break.
            self.feed_events(b"\n")
            rest = ""
        if not self.has_ended:
            raise _broken()
        # Some servers give a finish reason after each tool call.
        if not self._done and (reset or rest or self._failing or self._calls):
            raise IrregularStream("it broke off after a finish reason")

    def _blame(self, error: EngineError) -> EngineError:
        """vLLM and SGLang say 400 for their own faults in mid-reply, long after they took it."""
        if error.kind == BAD_REQUEST and self.begun:
            return EngineError(ENGINE_ERROR, str(error), Retry.COUNTED)
        return error

    def _tell(self) -> None:
        untold, self._untold = self._untold, []
        self._told = untold[-1]
        if on_text := self._completion.on_text:
            for delta in coalesce(untold, self._halves):
                on_text(delta)

    def _read(self, encoded: bytes) -> None:
        try:
            body = decode_reply(encoded)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            body, self._halves = decode_halves(encoded), self._halves or {}
        if body is None:
            return
        if body.error or body.object == "error":
            raise self._blame(from_status(None, encoded))
        if body.model and type(body.model) is str:
            self.model = body.model
        if body.usage or body.timings:
            self._count(body)
        if body.sglext and body.sglext.output_ids:
            self.tally.output_ids = body.sglext.output_ids[0]
        choices = body.choices or []
        if len(choices) > 1 or (choices and choices[0].index):
            choices = self._own(choices)
        if type(mark := body.system_fingerprint) is str and mark.startswith(_VLLM):
            self.vllm = mark.removeprefix(_VLLM)
        said, latest = "", self._latest
        for choice in choices:
            if (fields := choice.message or choice.delta) and "provider_specific_fields" in fields:
                choice.unwrap(fields["provider_specific_fields"])
            if choice.provider_specific_fields:
                choice.unwrap(choice.provider_specific_fields)
            if choice.token_ids is not ABSENT:
                self._suspect_vllm(choice)
            said += self._read_choice(choice)
        if self._streamed and (said or (self._latest is not latest and _is_made(self._latest))):
            self._count_piece(said, _count_so_far(body))

    def _count_piece(self, text: str, count: int) -> None:
        """A stream that can never be proved is given up at once, mostly before any text."""
        if evidence := self.evidence:
            if not (count or self.tally.listed):
                raise IrregularStream("a piece does not count its tokens")
            if not (text or evidence.covers_parts):
                raise IrregularStream("this engine accounts only for plain text")
        self.tally.add(text or repr(self._latest), count)

    def _suspect_vllm(self, choice: ReplyChoice) -> None:
        if not self._streamed:
            if self.vllm is None and choice.stop_reason is not ABSENT:
                self.vllm = ""
        elif self._wary:
            self._wary = False
            if not self.begun and offered_tools(self._completion.options):
                raise UnvouchedStream("its server's release is unknown")

    def _own(self, choices: list[ReplyChoice]) -> list[ReplyChoice]:
        """Some proxies spread one reply over several choices."""
        if wants_several(self._completion.options):
            choices = [choice for choice in choices if not choice.index]
        if any(choice.index for choice in choices) if self._streamed else len(choices) > 1:
            raise EngineError(BAD_REPLY, "it has several choices for one reply", Retry.COUNTED)
        return choices

    def _read_choice(self, choice: ReplyChoice) -> str:
        if choice.error:
            raise self._blame(from_error(None, choice.error))
        if (tokens := choice.token_ids) and type(tokens) is list and type(tokens[-1]) is int:
            self.last_token = tokens[-1]
            self.tally.listed += len(tokens)
        fields = choice.message or choice.delta
        if self._streamed:
            fields, self._summary = choice.delta, choice.message or self._summary
            if (self._done or self._finish_reason) and says_something(fields):
                raise IrregularStream("it went on after its end")
        if choice.content_filter_results and _filtered(choice.content_filter_results):
            self._finish_reason = CONTENT_FILTER
        if choice.native_finish_reason or choice.stop_reason or choice.matched_stop:
            self._cut_by = self._cut_by or self._sign_of_a_cut(choice)
        if choice.finish_reason and choice.finish_reason != "null":
            self._end(choice.finish_reason, choice)
        return self._add(fields) if fields else ""

    def _end(self, word: str, choice: ReplyChoice) -> None:
        """Proxies write `stop` over what they do not know, and add one after an abort."""
        if self._finish_reason and meaning_of(self._finish_reason) not in WHOLE:
            return
        stop = choice.stop_reason or choice.matched_stop
        self._stopped = type(stop) is int or bool(stop and stops_at(self._completion.options, stop))
        if self._stopped and type(stop) is str:
            self._stop = fix_surrogates(stop)
        self._finish_reason = word

    def _sign_of_a_cut(self, choice: ReplyChoice) -> str:
        """A proxy may pass it on in another piece than the one with the finish reason."""
        if (native := choice.native_finish_reason) and meaning_of(str(native)) not in WHOLE:
            return "" if native == "null" else str(native)
        stop = fix_surrogates(str(choice.stop_reason or choice.matched_stop))
        is_whole = meaning_of(stop) in ("", *WHOLE) or stops_at(self._completion.options, stop)
        return "" if is_whole else stop

    def _add(self, fields: Fields) -> str:
        content = fields.pop("content", None)
        calls = self._add_others(fields) if len(fields) > ("role" in fields) else ()
        if text := self._add_content(content):
            self._untold.append(text)
        for call in calls:
            self._calls = self._calls or ToolCalls(self._streamed, self._completion.options)
            if delta := self._calls.add(call):
                self._untold.append(delta)
        return text

    def _add_content(self, content: Any) -> str:
        if type(content) is str:
            if content:
                self._texts.append(content)
                self.begun = True
            return content
        if type(content) is list:
            self._pieces += {"content": join_text(self._texts) or None}, {"content": content}
            self._texts.clear()
            self._note({"content": content})
        elif content is not None:
            raise EngineError(BAD_REPLY, "its content is neither text nor parts", Retry.COUNTED)
        return text_of(content)

    def _note(self, fields: Fields) -> None:
        if says_something(fields):
            self._latest, self.begun = fields, True

    def _add_others(self, fields: Fields) -> list[Any]:
        """Returns its pieces of tool calls, which come after its text."""
        self._note(fields)
        given = fields.get("tool_calls") or []
        calls = list(filter(says_something, given if type(given) is list else [given]))
        if fields.get("audio") or (says_something(fields.get("function_call")) and not calls):
            raise EngineError(BAD_REPLY, "`function_call` and `audio` are not kept", Retry.NEVER)
        if reasoning := reasoning_of(fields):
            self._untold.append(reasoning)
        kept = {
            name: value
            for name, value in fields.items()
            if name not in _NOT_KEPT and (value not in _NOTHING or (name, value) == _KEPT_EMPTY)
        }
        if kept:
            self._pieces.append(kept)
        return calls

    def result(self, prompt_bytes: int, context_tokens: int = 0) -> Result:
        """Counts that the engine left out are estimated. May also raise `ReplyTooLarge`."""
        if not (self.begun or self._finish_reason):
            raise EngineError(EMPTY_REPLY, "the engine answered with nothing", Retry.COUNTED)
        reason = check_ending(self._finish_reason)
        if self._cut_by and reason in WHOLE:
            reason = check_ending(self._cut_by)
        if self._streamed and not wants_several(self._completion.options):
            self.tally.end(max(self._output_tokens, self._in_total()))
        message: Fields = {"role": "assistant", "content": join_text(self._texts)}
        if self._pieces:
            message |= join_fields([*self._pieces, {"content": message["content"]}])
        if self._calls:
            reason = self._add_calls(message, reason, prompt_bytes, context_tokens)
        elif reason == TOOL_CALLS:
            raise EngineError(BAD_REPLY, "it ended for a tool call, with none", Retry.COUNTED)
        if self._halves is not None:
            message = json.loads(fix_surrogates(json.dumps(message, ensure_ascii=False)))
        for name, value in (self._summary or {}).items():
            if name not in ("role", "index") and value and value != message.get(name):
                raise IrregularStream("its `message` is not what its deltas add up to")
        encoded = msgspec.json.encode(message)
        if len(encoded) > limits.VALUE_BYTES_MAX:
            raise ReplyTooLarge(limits.VALUE_BYTES_MAX)
        self._timing.output_tokens = self._tokens_made(reason, len(encoded))
        self._timing.prompt_tokens = (
            self._timing.prompt_tokens or prompt_bytes // BYTES_PER_TOKEN_GUESS
        )
        return Result(OK, encoded, self._timing, finish_reason=reason, stop=self._stop)

    def _add_calls(self, message: Fields, reason: str, prompt_bytes: int, context: int) -> str:
        """Returns the true reason."""
        options, made = self._completion.options, max(self._output_tokens, 0)
        calls = self._calls
        assert calls is not None
        # A reply that is far past the context's end shows only that the context has grown.
        full = context and 0 <= self._timing.prompt_tokens + made - context <= _OVERSHOOT_TOKENS
        limit = token_limit(options) or 0
        if made > limit + _OVERSHOOT_TOKENS:  # So this server's limit leaves reasoning out.
            made -= self._timing.reasoning_tokens
        if reason in WHOLE and (full or 0 < limit <= made):
            reason = LENGTH
        if calls.any_cut(reason in WHOLE) and reason in WHOLE:
            self.in_doubt, reason = True, LENGTH
        self.unproven = reason == TOOL_CALLS and not self._stopped
        message["content"] = message["content"] or None
        # Each prompt of a chat is longer than the last, so the ids that we make do not repeat.
        message["tool_calls"] = calls.finished(reason in WHOLE, seed=prompt_bytes)
        return reason

    def _tokens_made(self, reason: str, reply_bytes: int) -> int:
        """`ask` tells by this count whether a reply was cut by the caller's own limit."""
        completion, made, prompt = self._completion, self._output_tokens, self._timing.prompt_tokens
        made = max(made, self._in_total())
        if reason != LENGTH:
            counted = made > 0 or (made == 0 and prompt)
            return made if counted else reply_bytes // BYTES_PER_TOKEN_GUESS
        may_ask = not (completion.verbatim or self._calls) and token_limit(completion.options)
        if made <= 0 and self._streamed and may_ask:
            raise IrregularStream("it was cut, and does not count its tokens")
        return made

    def _in_total(self) -> int:
        """Gemini and xAI count reasoning in the total alone."""
        prompt = self._timing.prompt_tokens
        return self._total_tokens - prompt if prompt and self._total_tokens else UNCOUNTED

    def _count(self, body: ReplyBody) -> None:
        timing = self._timing
        if body.timings:
            timing.cached_tokens = _most(timing.cached_tokens, body.timings.cache_n)
        if usage := body.usage:
            timing.prompt_tokens = _most(timing.prompt_tokens, usage.prompt_tokens)
            self._output_tokens = _most(self._output_tokens, usage.completion_tokens)
            self._total_tokens = _most(self._total_tokens, usage.total_tokens)
            if details := usage.prompt_tokens_details:
                timing.cached_tokens = _most(timing.cached_tokens, details.cached_tokens)
            if details := usage.completion_tokens_details:
                timing.reasoning_tokens = _most(timing.reasoning_tokens, details.reasoning_tokens)
