"""Frameworks send a whole history with each request. This finds the chat that it continues."""

from collections import Counter
from collections.abc import Hashable, Sequence
from itertools import chain
from typing import Any, NamedTuple

import msgspec

from stoker.integrations.carrying import replies_in, sample_held, sample_of
from stoker.integrations.replies import Replies, gist
from stoker.limits import PASSED_CHATS_BYTES_MAX
from stoker.protocol.outcomes import Timing
from stoker.workflow.calls import CONVERSATIONS, QUOTED, RunEnded
from stoker.workflow.chats import Chat, Model
from stoker.workflow.encoding.holes import chats_among
from stoker.workflow.encoding.quoting import quote
from stoker.workflow.messages import Message, Reply
from stoker.workflow.replay.run import current
from stoker.workflow.rewording import INSTRUCTING, prompt_of
from stoker.workflow.rules import CARRYING_RULES, EXACT_RULES, current_rules
from stoker.workflow.tool_results import Pairing, no_result, paired

IDLE_CHATS_MAX = 16
"""With so many idle, a new conversation takes over the chat that was used longest ago."""
OVERLAPPING_MAX = 3
"""A restart carries at most so many chats of one history, as a hand-off makes for each agent."""

Fields = dict[str, Any]


class ChatAnswer(NamedTuple):
    id: str
    """The future's, so it is the same on each replay."""
    reply: Reply
    timing: Timing


def _counts(timing: Timing) -> Timing:
    """Frameworks add these up, so one that is unknown must be 0."""
    names = "prompt_tokens", "cached_tokens", "output_tokens", "reasoning_tokens"
    counts: Fields = {name: max(getattr(timing, name, 0), 0) for name in names}
    return Timing(**counts)


def _own_copy(value: Any) -> Any:
    """A framework may change its lists in place. Strings are shared, and so compare at once."""
    if isinstance(value, str):
        return str.__str__(value)  # Frameworks mark some text with subclasses.
    if isinstance(value, dict):
        return {name: _own_copy(each) for name, each in value.items()}
    return [*map(_own_copy, value)] if isinstance(value, list) else value


def _echoes(message: Fields, reply: Fields) -> bool:
    if current_rules() >= EXACT_RULES:
        return message == reply  # `Replies` has restored it.
    return gist(message) == gist(reply) and message.get("name") == reply.get("name")


def _pairing(message: Fields) -> Pairing:
    makes = tuple(call["id"] for call in message.get("tool_calls") or ())
    return Pairing(message.get("role", ""), makes, message.get("tool_call_id"))


def _named(message: Message) -> Message:
    """A framework makes plain text of its instructions, so a prompt is known by its words."""
    prompt = prompt_of(message, current("a chat").app.prompts.values())
    return message if prompt is None else Message(message, content=prompt)


class _Conversation:
    def __init__(self, chat: Chat) -> None:
        self.chat = chat
        self.is_used = False
        """This run has made a call in it."""
        self._seen: list[Fields] = []
        """The chat's messages as the framework last wrote them."""
        self._reply: Fields | None = None
        """The one that follows those. None: the last call failed or was cancelled."""

    @classmethod
    def carried(cls, plain: Any) -> "_Conversation":
        made = cls(Chat._from_plain(plain, is_a_frameworks=True))
        made._seen = [msgspec.json.decode(each) for each in made.chat._log.read().messages]
        return made

    def messages(self) -> list[Fields]:
        return [*self._seen, self._reply] if self._reply else self._seen

    def shared(self, messages: Sequence[Fields]) -> int:
        """How many of these the chat begins with."""
        count = 0
        for seen, message in zip(self._seen, messages, strict=False):
            if seen != message:
                return count
            count += 1
        echoed = self._reply and count < len(messages) and _echoes(messages[count], self._reply)
        return count + bool(echoed)

    async def ask(self, messages: Sequence[Fields], kept: int, options: Fields) -> ChatAnswer:
        self.is_used = True
        if kept <= len(self._seen):
            self.chat.truncate(kept)
        known = min(kept, len(self._seen))
        self._seen[known:], self._reply = map(_own_copy, messages[known:kept]), None
        added = [Message(_own_copy(message)) for message in messages[kept:]]
        reply = await (future := self.chat.reply([*map(_named, added)], **options))
        self._seen += added
        self._reply = _own_copy(reply.message)
        return ChatAnswer(future.id, reply, _counts(future.timing or Timing()))


class Conversations:
    """One agent's chats. A chat that has a call under way is not among them."""

    def __init__(self, carried: bytes = b"") -> None:
        self._carried = [*map(_Conversation.carried, msgspec.json.decode(carried or b"[]"))]
        """Those of the last run, until a model of their pool is asked. The latest is last."""
        self._idle: dict[Hashable, list[_Conversation]] = {}
        self._replies: dict[Hashable, Replies] = {}

    async def ask(
        self,
        model: Model,
        messages: Sequence[Fields],
        options: Fields,
        keeps_reasoning: bool = False,
    ) -> ChatAnswer:
        """Uses the chat that shares the most messages, if that is more than its instructions."""
        # Only a pool's name means the same to the next run.
        key = model.pool if current_rules() >= CARRYING_RULES else model
        replies = self._replies.setdefault(key, Replies())
        if self._carried:
            self._take_up(model.pool)
        if current_rules() >= EXACT_RULES:
            messages = replies.restore(messages, keeps_reasoning)
        if current_rules() >= CARRYING_RULES:  # A stopped graph keeps a call with no result.
            messages, _ = paired((), messages, _pairing, no_result, is_a_request=True)
        idle = self._idle.setdefault(key, [])
        counts = [each.shared(messages) for each in idle]
        most = max(counts, default=0)
        if any(message.get("role") not in INSTRUCTING for message in messages[:most]):
            conversation, kept = idle.pop(counts.index(most)), most
        elif len(idle) >= IDLE_CHATS_MAX:
            conversation, kept = idle.pop(0), counts[0]
        else:
            conversation, kept = _Conversation(model.chat()), 0
            conversation.chat._log.give_to_a_framework()
        conversation.chat._model = model
        try:
            answer = await conversation.ask(messages, kept, options)
            replies.add(messages, len(messages), _own_copy(answer.reply.message))
            return answer
        finally:
            idle.append(conversation)

    def _take_up(self, pool: str) -> None:
        for conversation in [each for each in self._carried if each.chat._model.pool == pool]:
            self._carried.remove(conversation)
            messages = conversation.messages()
            self._idle.setdefault(pool, []).append(conversation)
            for place, message in enumerate(messages):
                if message.get("role") == "assistant":
                    self._replies[pool].add(messages, place, message)

    def carry(self, ended: RunEnded) -> RunEnded:
        """Add to a restart the chats that its arguments continue."""
        room = PASSED_CHATS_BYTES_MAX - (ended.size - len(ended.value))
        chosen, samples = list[Chat](), Counter[str]()
        for each in reversed([*self._carried, *chain(*self._idle.values())]):
            sample = sample_held(each.messages(), ended.value)
            size = each.chat._log.state.transcript.sizes[-1]
            if sample and size <= room and samples[sample] < (OVERLAPPING_MAX * each.is_used or 1):
                room -= size
                chosen.append(each.chat)
                samples.update({*map(sample_of, replies_in(each.messages()))})
        if not chosen:
            return ended
        packed = [chat._refer() for chat in chosen[:IDLE_CHATS_MAX][::-1]]
        fields: dict[str, Any] = msgspec.json.decode(ended.value, type=dict[str, msgspec.Raw])
        chats = chats_among(packed, "a restart")
        quoted = quote(fields, {each.key: each.state.transcript.messages for each in chats})
        if quoted.fields:
            fields = {name: it for name, it in fields.items() if name not in quoted.fields}
            fields[QUOTED] = quoted
        value = msgspec.json.encode(fields | {CONVERSATIONS: [*map(msgspec.Raw, packed)]})
        return ended._replace(value=value, chats=ended.chats + chats)
