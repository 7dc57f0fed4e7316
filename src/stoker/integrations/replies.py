"""Gives the replies in a history back what a framework has dropped, such as signatures."""

from collections.abc import Hashable, Sequence
from typing import Any, NamedTuple

from stoker.protocol.replies import plain_arguments, text_of

Fields = dict[str, Any]

HELD_REASONING = "stoker_held_reasoning"
"""A message's field for reasoning that the framework holds but would not send. It is never sent."""


def gist(message: Fields) -> tuple[object, ...]:
    """What survives a framework's round trip: it drops fields, and writes arguments anew."""
    calls = [
        (call["id"], call["function"]["name"], plain_arguments(call["function"]["arguments"]))
        for call in message.get("tool_calls") or ()
    ]
    return message.get("role"), text_of(message.get("content")), calls


def _key(message: Fields) -> tuple[str, ...]:
    return text_of(message.get("content")), *(c["id"] for c in message.get("tool_calls") or ())


def _reasoning(message: Fields) -> object:
    return message.get("reasoning_content") or message.get("reasoning") or None


class _Sent(NamedTuple):
    message: Fields
    gist: object


def _addresses(message: Fields, history: Sequence[Fields], place: int) -> list[Hashable]:
    """Most exact first: with the message before it and its place, with that message, and alone."""
    key, after = _key(message), _key(history[place - 1]) if place else None
    return [(key, after, place), (key, after), (key,)]


class Replies:
    """What one model has said to one agent."""

    def __init__(self) -> None:
        self._sent: dict[Hashable, list[_Sent]] = {}

    def add(self, history: Sequence[Fields], place: int, reply: Fields) -> None:
        sent = _Sent(reply, gist(reply))
        for address in _addresses(reply, history, place):
            self._sent.setdefault(address, []).append(sent)

    def restore(self, history: Sequence[Fields], keeps_reasoning: bool) -> list[Fields]:
        return [
            self._original(history, n, keeps_reasoning) if each.get("role") == "assistant" else each
            for n, each in enumerate(history)
        ]

    def _original(self, history: Sequence[Fields], place: int, keeps_reasoning: bool) -> Fields:
        """A message that was edited, or that could be either of two replies, stays as it is."""
        message = dict(history[place])
        reasoning = message.pop(HELD_REASONING, None) or _reasoning(message)
        addresses, wanted = _addresses(message, history, place), gist(message)
        if not (reasoning or message.get("tool_calls")):
            addresses.pop()  # Text alone proves nothing: the agent could have written it.
        for address in addresses:
            alike = [it for it in self._sent.get(address, ()) if it.gist == wanted]
            if reasoning or keeps_reasoning:
                alike = [it for it in alike if _reasoning(it.message) in (reasoning, None)]
            if alike:
                break
        if not alike or any(it.message != alike[0].message for it in alike):
            return message
        return alike[0].message | ({"name": message["name"]} if message.get("name") else {})
