"""The chats that a model server's controller remembers, so that hosts send only what is new."""

from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from stoker.limits import MIB
from stoker.policy.interface import Warm
from stoker.protocol.attachments import may_have_any
from stoker.protocol.signals import Instance
from stoker.protocol.steps import ChatDelta
from stoker.protocol.transcript import Transcript

_BYTES_MIN = 8 * MIB
_BYTES_PER_CACHE_TOKEN = 10
"""About two and a half times the text that the engine can cache."""
RESTING_S, RESTING_BYTES_MAX = 120.0, 64 * MIB
"""Past this size, only the chats that have been used within this time are kept. Large caches would
otherwise keep the text of every user who is thinking. See journal/long-chats-on-model-nodes.md."""
_ENTRY_BYTES = 512
_REPLY_OPTIONS = ("max_completion_tokens", "min_tokens", "n", "prediction", "response_format")


@dataclass(slots=True, eq=False)
class _RememberedChat:
    transcript: Transcript
    options: bytes = b"{}"
    """The options of its last step. Engines put `tools` into the prefix that they cache."""
    cache_salt: str = ""
    salt_optional: bool = False
    charged_bytes: int = 0
    lent: bool = False
    """A step is using the transcript, and may append its reply."""
    warmable: bool = True
    used_s: float = 0.0


def cut_text(messages: Sequence[bytes], size: int) -> list[bytes]:
    """About the first `size` bytes of a prompt. Only plain content is cut within its message."""
    kept: list[bytes] = []
    for message in messages:
        if size < len(message):
            last = msgspec.json.decode(message)
            if isinstance(last.get("content"), str):
                last["content"] = last["content"].encode()[:size].decode(errors="ignore")
                return [*kept, msgspec.json.encode(last)]
        kept.append(message)
        if (size := size - len(message)) <= 0:
            break
    return kept


class Chats:
    """Bounded by bytes, least recently used out first. Forgetting a chat costs one resend.

    A remembered reply may never commit. It cannot reach a later prompt, because a prompt names its
    base by digest, and because no two steps ever share a transcript.
    """

    def __init__(self, instance: Instance) -> None:
        self._chats: OrderedDict[str, _RememberedChat] = OrderedDict()
        tokens = max(instance.cache_tokens, instance.host_cache_tokens, instance.store_tokens // 2)
        self._bytes_max = max(_BYTES_MIN, _BYTES_PER_CACHE_TOKEN * tokens)
        self.bytes = 0
        self._now = 0.0

    def tick(self, now: float) -> None:
        self._now = now
        while self.bytes > RESTING_BYTES_MAX:
            name, chat = next(iter(self._chats.items()))
            if now < chat.used_s + RESTING_S:
                break
            if chat.lent:
                self._touch(name, chat)
            else:
                self.forget(name)

    def get(self, name: str) -> Transcript | None:
        chat = self._chats.get(name)
        return None if chat is None else chat.transcript

    def extend(self, prompt: ChatDelta, lend: bool, warmable: bool = True) -> Transcript | None:
        """The whole prompt, or None if its base is not here."""
        chat = self._chats.get(prompt.chat)
        base = self._chats.get(prompt.source) if prompt.source else chat
        if prompt.base_count == 0:
            transcript = Transcript(seed=prompt.base_digest)
        elif base is None or not base.transcript.starts_with(prompt.base_count, prompt.base_digest):
            return None
        elif base is not chat or base.lent or len(base.transcript.messages) > prompt.base_count:
            transcript = base.transcript.prefix(prompt.base_count)
        else:
            transcript = base.transcript
        for message in prompt.messages:
            transcript.append(message)
        if chat is None:
            chat = self._chats[prompt.chat] = _RememberedChat(transcript)
        chat.transcript, chat.lent = transcript, lend
        chat.cache_salt, chat.salt_optional = prompt.cache_salt, prompt.salt_optional
        if lend:
            chat.options, chat.warmable = prompt.options, warmable
        self._charge(prompt.chat, chat)
        return transcript

    def give_back(self, name: str, transcript: Transcript) -> None:
        chat = self._chats.get(name)
        if chat is not None and chat.transcript is transcript:
            chat.lent = False
            self._charge(name, chat)

    def forget(self, name: str) -> None:
        chat = self._chats.pop(name, None)
        if chat is not None:
            self.bytes -= chat.charged_bytes
            if not chat.lent:  # The scheduler may keep the transcript, for its digests and sizes.
                chat.transcript.messages = [b""] * len(chat.transcript)

    def forget_idle(self, name: str) -> None:
        chat = self._chats.get(name)
        if chat is not None and not chat.lent:
            self.forget(name)

    def warming_prompt(self, order: Warm) -> ChatDelta | None:
        """The request that fills the cache as the chat's next step will read it, before any cut.

        None if the chat is forgotten: without its salt, a private prefix would be cached for all.
        """
        chat = self._chats.get(order.chat)
        if chat is None or not chat.warmable:
            return None
        messages = order.transcript.messages[:]
        if not all(messages):  # It had been forgotten when the scheduler last saw it.
            return None
        if any(map(may_have_any, messages)):  # Only a call comes with its files.
            return None
        self._touch(order.chat, chat)
        options = msgspec.json.decode(chat.options)
        for option in _REPLY_OPTIONS:
            options.pop(option, None)
        options["max_tokens"] = 1
        return ChatDelta(
            order.chat, 0, 0, messages, msgspec.json.encode(options), chat.cache_salt,
            salt_optional=chat.salt_optional,
        )  # fmt: skip

    def _charge(self, name: str, chat: _RememberedChat) -> None:
        size = chat.transcript.sizes[-1] + len(chat.options) + _ENTRY_BYTES
        self.bytes += size - chat.charged_bytes
        chat.charged_bytes = size
        self._touch(name, chat)
        while self.bytes > self._bytes_max and len(self._chats) > 1:
            self.forget(next(iter(self._chats)))

    def _touch(self, name: str, chat: _RememberedChat) -> None:
        chat.used_s = self._now
        self._chats.move_to_end(name)

    def check_invariants(self) -> None:
        assert self.bytes == sum(chat.charged_bytes for chat in self._chats.values())
        assert self.bytes <= self._bytes_max or len(self._chats) == 1
