"""A chat's reply as vLLM 0.36 streams it. Events are filled-in templates, since a fleet of
stand-ins may send a million a second."""

from array import array
from functools import cache
from itertools import accumulate
from random import Random
from typing import Any

import msgspec

from stoker.standins.generation import TextGeneration
from stoker.standins.http import ServerConnection, as_chunk

_IDS = 1 << 16
_RUN_EVENTS = 64
_CONTENT = b'"content":%b'
_CALL = b'"tool_calls":[{"index":0,"function":{"arguments":%b}}]'
_FIRST_CALL = (
    b'"tool_calls":[{"id":%b,"type":"function","index":0,"function":{"name":%b,"arguments":%b}}]'
)
_USAGE = b',"usage":{"prompt_tokens":%d,"total_tokens":%d,"completion_tokens":%d}'
_encode = msgspec.json.encode
_encode_lines = msgspec.json.Encoder().encode_lines


@cache
def _id_list() -> tuple[bytes, "array[int]"]:
    """Numbers as long as a real vocabulary's, each before a comma, and where each begins."""
    rng = Random(0)
    ids = [b"%d," % rng.randrange(3000 if n % 3 else 100_000) for n in range(_IDS)]
    return b"".join(ids), array("q", accumulate(map(len, ids), initial=0))


def _ids(count: int) -> bytes:
    """As many token ids as there should be. They are not the text's, which would cost more."""
    listed, starts = _id_list()
    return b"[%b]" % (listed * (count // _IDS) + listed[: starts[count % _IDS]])[:-1]


class EventStream:
    """A `Listener`. `head` has the fields that every event repeats. Each event is an HTTP chunk of
    its own, and those that are due together share a write."""

    def __init__(
        self,
        client: ServerConnection,
        generation: TextGeneration,
        head: dict[str, Any],
        interval: int,
        lists_tokens: bool,
        counts_each: bool,
        counts_at_end: bool,
    ) -> None:
        self._client = client
        self._generation = generation
        self._opening = b'data: %b,"choices":[' % _encode(head)[:-1]
        self._interval = interval
        self._lists_tokens = lists_tokens
        self._counts_each = counts_each
        self._counts_at_end = counts_at_end
        self._chunks: list[bytes] = []
        """Those that are written out in advance, the next one last."""
        self._rendered = 0
        client.begin_stream()

    def hear(self, pieces: list[str], begin: int, end: int) -> None:
        chunks, count = self._chunks, -((begin - end) // self._interval)
        if count == 1 and begin and len(chunks) > 1:
            return self._client.write(chunks.pop())
        if not begin:
            self._begin()
            count = 1 - ((1 - end) // self._interval)
        while len(chunks) < count:
            chunks[:0] = reversed(self._render(pieces))
        self._client.write(b"".join([chunks.pop() for _ in range(count)]))
        if end == len(pieces):
            self._end()

    def _render(self, pieces: list[str]) -> list[bytes]:
        """The next events: a run that differ only in their text and counts, or else one."""
        generation, begin = self._generation, self._rendered
        prompt, split = generation.prompt_tokens, generation.content_tokens
        is_call = begin > split
        end = min(begin + _RUN_EVENTS, len(pieces) - 1, len(pieces) if is_call else split)
        if self._interval > 1 or end <= begin:
            end = self._rendered = min(begin + self._interval if begin else 1, len(pieces))
            ending = b"null"
            if end == len(pieces):
                ending = b'"%b","stop_reason":null' % generation.finish_reason.encode()
            delta, usage = self._delta(pieces, begin, end), _USAGE % (prompt, prompt + end, end)
            return [as_chunk(self._event(self._opening, delta, ending, end - begin, usage))]
        self._rendered, texts = end, _encode_lines(pieces[begin:end]).splitlines()
        opening, delta = self._opening.replace(b"%", b"%%"), _CALL if is_call else _CONTENT
        form = self._event(opening, delta, b"null", 1, _USAGE.replace(b"%d", b"%d" % prompt, 1))
        if not self._counts_each:
            return [as_chunk(form % text) for text in texts]
        return [as_chunk(form % (text, prompt + n, n)) for n, text in enumerate(texts, begin + 1)]

    def _event(
        self, opening: bytes, delta: bytes, ending: bytes, tokens: int, usage: bytes
    ) -> bytes:
        listed = _ids(tokens) if self._lists_tokens else b"null"
        return (
            b'%b{"index":0,"delta":{%b},"logprobs":null,"finish_reason":%b,"token_ids":%b}]%b,'
            b'"kv_transfer_params":null}\n\n'
        ) % (opening, delta, ending, listed, usage * self._counts_each)

    def _begin(self) -> None:
        """Asked for the reply's token ids, vLLM also echoes the whole prompt's."""
        prompt = self._generation.prompt_tokens
        self._client.stream(
            b'%b{"index":0,"delta":{"role":"assistant","content":""},"logprobs":null,'
            b'"finish_reason":null}]%b,"prompt_token_ids":%b,"prompt_text":null}\n\n'
            % (
                self._opening,
                _USAGE % (prompt, prompt, 0) if self._counts_each else b"",
                _ids(prompt) if self._lists_tokens else b"null",
            )
        )

    def _delta(self, pieces: list[str], begin: int, end: int) -> bytes:
        generation, split = self._generation, self._generation.content_tokens
        if end <= split or begin > split:
            return (_CONTENT if end <= split else _CALL) % _encode("".join(pieces[begin:end]))
        fields = generation.call_id, generation.tool, "".join(pieces[split:end])
        call = _FIRST_CALL % tuple(map(_encode, fields))
        content = "".join(pieces[begin:split])
        return b"%b,%b" % (_CONTENT % _encode(content), call) if content else call

    def _end(self) -> None:
        last = as_chunk(b"data: [DONE]\n\n")
        if self._counts_at_end:
            usage = _encode(self._generation.usage())
            last = as_chunk(b'%b],"usage":%b}\n\n' % (self._opening, usage)) + last
        self._client.write(last)
        self._client.stream(b"")
