"""A chat's reply as vLLM 0.36 streams it. Events are filled-in templates, since a fleet of
stand-ins may send a million a second."""

from array import array
from functools import cache
from itertools import accumulate
from random import Random
from typing import Any

import msgspec

from stoker.standins.generation import TextGeneration
from stoker.standins.http import ServerConnection

_IDS = 1 << 16
_CALL = b'"tool_calls":[{"index":0,"function":{"arguments":%b}}]'
_FIRST_CALL = (
    b'"tool_calls":[{"id":%b,"type":"function","index":0,"function":{"name":%b,"arguments":%b}}]'
)
_USAGE = b',"usage":{"prompt_tokens":%d,"total_tokens":%d,"completion_tokens":%d}'
_encode = msgspec.json.encode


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
    """A `Listener`. `head` has the fields that every event repeats."""

    def __init__(
        self,
        client: ServerConnection,
        generation: TextGeneration,
        head: dict[str, Any],
        lists_tokens: bool,
        counts_each: bool,
        counts_at_end: bool,
    ) -> None:
        self._client = client
        self._generation = generation
        self._opening = b'data: %b,"choices":[' % _encode(head)[:-1]
        self._lists_tokens = lists_tokens
        self._counts_each = counts_each
        self._counts_at_end = counts_at_end
        self._listed: dict[int, bytes] = {}
        client.begin_stream()

    def hear(self, pieces: list[str], begin: int, end: int) -> None:
        generation = self._generation
        if not begin:
            self._begin()
        if end <= generation.content_tokens:
            delta = b'"content":%b' % _encode("".join(pieces[begin:end]))
        else:
            delta = self._with_call(pieces, begin, end)
        if (listed := self._listed.get(end - begin)) is None:
            listed = self._listed[end - begin] = (
                _ids(end - begin) if self._lists_tokens else b"null"
            )
        ending, prompt = b"null", generation.prompt_tokens
        if is_last := end == generation.reply_tokens:
            ending = b'"%b","stop_reason":null' % generation.finish_reason.encode()
        self._client.stream(
            b'%b{"index":0,"delta":{%b},"logprobs":null,"finish_reason":%b,"token_ids":%b}]%b,'
            b'"kv_transfer_params":null}\n\n'
            % (
                self._opening,
                delta,
                ending,
                listed,
                _USAGE % (prompt, prompt + end, end) if self._counts_each else b"",
            )
        )
        if is_last:
            self._end()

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

    def _with_call(self, pieces: list[str], begin: int, end: int) -> bytes:
        generation, split = self._generation, self._generation.content_tokens
        if begin > split:
            return _CALL % _encode("".join(pieces[begin:end]))
        fields = generation.call_id, generation.tool, "".join(pieces[split:end])
        call = _FIRST_CALL % tuple(map(_encode, fields))
        content = "".join(pieces[begin:split])
        return b'"content":%b,%b' % (_encode(content), call) if content else call

    def _end(self) -> None:
        if self._counts_at_end:
            usage = _encode(self._generation.usage())
            self._client.stream(b'%b],"usage":%b}\n\n' % (self._opening, usage))
        self._client.stream(b"data: [DONE]\n\n")
        self._client.stream(b"")
