"""A request with real text: it names its blocks, and computes its reply through the cache."""

from array import array
from collections.abc import MutableSequence, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec import Raw, Struct
from xxhash import xxh3_64_intdigest

from stoker.standins.core import EngineRequest
from stoker.standins.samples import sample_json
from stoker.standins.spec import CONTINUED, ModelSpec
from stoker.standins.text import Instruction, absorb, find_instruction, written

REPLY_TOKENS_DEFAULT = 24

_UNTOLD = Instruction(REPLY_TOKENS_DEFAULT, "")
_CONTENT_SHARE = 0.4
"""Of a reply that calls a tool. The rest of its text is the call's one argument, `text`."""


class ContentPart(Struct, gc=False):
    text: str = ""


class _Function(Struct, gc=False):
    name: str = ""
    arguments: Any = ""

    def text(self) -> str:
        try:
            return _decode_arguments(self.arguments).text
        except (msgspec.DecodeError, TypeError):
            return ""


class _Tool(Struct, gc=False):
    """One that is offered, or a call of one."""

    function: _Function = msgspec.field(default_factory=_Function)


_decode_arguments = msgspec.json.Decoder(ContentPart).decode


class TextMessage(Struct, gc=False):
    content: str | list[ContentPart] | None = None
    tool_calls: list[_Tool] | None = None

    def encoded(self) -> bytes:
        said = self.content or ""
        if isinstance(said, list):
            said = "".join(part.text for part in said)
        for call in self.tool_calls or ():
            said += call.function.text()
        return said.encode()


class SamplingOptions(Struct, gc=False, kw_only=True):
    """The fields of a chat request that change a stand-in's reply."""

    max_tokens: int | None = None
    max_completion_tokens: int | None = None
    response_format: dict[str, Any] | None = None
    tools: list[Raw] | None = None
    continue_final_message: bool = False


def name_blocks(names: MutableSequence[int], rest: bytes, salt: int, block_bytes: int) -> None:
    """Extend `names` over `rest`, the text that follows the blocks already named."""
    name = names[-1] if names else salt
    for end in range(block_bytes, len(rest) + 1, block_bytes):
        name = xxh3_64_intdigest(rest[end - block_bytes : end], name)
        names.append(name)


class PromptText:
    """A chat's text. Its reply joins it, so the chat's next request need add only what is new."""

    __slots__ = ("_block_bytes", "_rest", "_salt", "names", "size", "states")

    def __init__(self, cache_salt: str | None, block_bytes: int) -> None:
        self.names = array("Q")
        """Of its whole blocks."""
        self.states = array("Q")
        """Of the blocks that a request has computed or found."""
        self.size = 0
        self._rest = b""
        """The text after those blocks."""
        self._salt = xxh3_64_intdigest(cache_salt.encode()) if cache_salt else 0
        self._block_bytes = block_bytes

    def add(self, content: bytes) -> None:
        self.size += len(content)
        self._rest += content
        names, size = self.names, self._block_bytes
        if self.size // size > len(names):
            unnamed = self._rest[(len(names) - len(self.states)) * size :]
            name_blocks(names, unnamed, self._salt, size)

    def keep_blocks_within(self, size: int) -> None:
        """After a reply. Caches hold the old names and states, so those are left as they are."""
        blocks = size // self._block_bytes
        self.names, self.states = self.names[:blocks], self.states[:blocks]
        self.size, self._rest = blocks * self._block_bytes, b""

    def resume(self, cached: Sequence[int], blocks: int) -> None:
        """Take the states of the first `blocks` from a cache, and go on from the last of them.

        The cached text is not read, so a wrong block makes a wrong reply. Text that an earlier
        request has read is not read again: it changes a state by as much as it did then.
        """
        states = self.states
        if blocks > len(states):
            self._rest = self._rest[(blocks - len(states)) * self._block_bytes :]
            self.states = array("Q", cached[:blocks])
        elif blocks and (error := cached[blocks - 1] ^ states[blocks - 1]):
            later = [state ^ error for state in states[blocks:]]
            self.states = array("Q", [*cached[:blocks], *later])

    def absorb_blocks(self) -> None:
        rest, states, size = self._rest, self.states, self._block_bytes
        if len(rest) >= size:
            state = states[-1] if states else 0
            for end in range(size, len(rest) + 1, size):
                state = absorb(rest[end - size : end], state)
                states.append(state)
            self._rest = rest[end:]

    def final_state(self) -> int:
        self.absorb_blocks()
        return absorb(self._rest, self.states[-1] if self.states else 0)


class Begun(NamedTuple):
    """The start of a reply, which its request has brought along."""

    text: bytes
    state: int
    """At the end of the prompt before it."""
    asked: bytes
    """That prompt's last message."""


def begun_in(contents: Sequence[bytes], options: SamplingOptions) -> Begun | None:
    if not options.continue_final_message or len(contents) < 2:
        return None
    return Begun(contents[-1], absorb(b"".join(contents[:-1])), contents[-2])


class TextGeneration(EngineRequest):
    __slots__ = (
        "_begun", "_prompt", "_sample", "_spec", "_whole_tokens", "content_tokens", "finish_reason",
        "reply", "tool",
    )  # fmt: skip

    def __init__(
        self,
        prompt: PromptText,
        last_message: bytes,
        options: SamplingOptions,
        spec: ModelSpec,
        priority: int,
        context: str | None,
        begun: Begun | None = None,
    ) -> None:
        told = find_instruction(begun.asked if begun else last_message) or _UNTOLD
        wanted, tag, made = told.reply_tokens, told.tag, 0
        self._begun, self._whole_tokens = begun, wanted
        if begun:
            made = spec.tokens_in(len(begun.text))
            wanted, tag = max(wanted - made, 1), tag and tag + CONTINUED
        self._sample = sample_json(options.response_format) if options.response_format else None
        if self._sample is not None:
            wanted = spec.tokens_in(len(self._sample))
        most = options.max_completion_tokens or options.max_tokens
        self.finish_reason = "stop"
        if most is not None and 0 < most < wanted:
            wanted, tag, self.finish_reason = most, "", "length"
        self.tool, self.content_tokens = "", wanted
        """The tool that it calls, if any, and how many of its tokens come before that call."""
        offered = options.tools or []
        if told.tool is not None and told.tool < len(offered) and self.finish_reason == "stop":
            self.tool = msgspec.json.decode(offered[told.tool], type=_Tool).function.name
            self.finish_reason = "tool_calls"
            self.content_tokens = max(int((made + wanted) * _CONTENT_SHARE) - made, 0)
        EngineRequest.__init__(
            self, prompt.names, spec.tokens_in(prompt.size), wanted, priority, context
        )
        self.reply, self.tag = "", tag
        self._prompt = prompt
        self._spec = spec

    @property
    def call_id(self) -> str:
        begun = self._begun.text if self._begun else b""
        prompt_tokens = self.prompt_tokens - self._spec.tokens_in(len(begun))
        return f"call_{xxh3_64_intdigest(begun + self.reply.encode(), prompt_tokens):016x}"

    def message(self) -> dict[str, Any]:
        if not self.tool:
            return {"role": "assistant", "content": self.reply}
        split = self.content_tokens * self._spec.bytes_per_token
        function = {"name": self.tool, "arguments": arguments_of(self.reply[split:])}
        call = {"id": self.call_id, "type": "function", "function": function}
        return {"role": "assistant", "content": self.reply[:split] or None, "tool_calls": [call]}

    def pieces(self) -> list[str]:
        """What each token adds to the message's content, and then to its call's arguments."""
        size, reply, split = self._spec.bytes_per_token, self.reply, self.content_tokens
        pieces = [reply[at : at + size] for at in range(0, self.reply_tokens * size, size)]
        if self.tool:
            lines = msgspec.json.Encoder().encode_lines(pieces[split:]).decode()
            pieces[split:] = lines[1:-2].split('"\n"')
            pieces[split] = '{"text": "' + pieces[split]
            pieces[-1] += '"}'
        return pieces

    def usage(self) -> dict[str, Any]:
        return {
            "prompt_tokens": self.prompt_tokens,
            "completion_tokens": self.reply_tokens,
            "total_tokens": self.total_tokens,
            "prompt_tokens_details": {"cached_tokens": self.cached_tokens},
        }

    def prompt_blocks(self, block_tokens: int) -> int:
        return len(self.names)

    def compute(self, cached: Sequence[int], blocks: int) -> Sequence[int]:
        prompt, size = self._prompt, self._spec.bytes_per_token
        prompt.resume(cached, blocks)
        if self._begun:
            self.reply = self._rest(self._begun, prompt.final_state())
        elif self._sample is None:
            self.reply = written(
                prompt.final_state(), self.reply_tokens, size, self._spec.source_text
            )
        else:
            self.reply = self._sample[: self.reply_tokens * size]
        prompt.add(self.reply.encode())
        prompt.absorb_blocks()
        return prompt.states

    def _rest(self, begun: Begun, state: int) -> str:
        """What the first request would have gone on to write, if the cache and `begun` are right.
        Otherwise it is another text."""
        size, as_source = self._spec.bytes_per_token, self._spec.source_text
        whole = written(begun.state, self._whole_tokens, size, as_source).encode()
        rest = whole[len(begun.text) :][: self.reply_tokens * size]
        if whole.startswith(begun.text) and state == absorb(begun.text, begun.state):
            return rest.decode()
        return written(state, self.reply_tokens, size, as_source)


def arguments_of(text: str) -> str:
    """Those of the tool call whose argument is this."""
    return f'{{"text": "{_escaped(text)}"}}'


def _escaped(text: str) -> str:
    """As it stands inside a JSON string."""
    return msgspec.json.encode(text)[1:-1].decode()
