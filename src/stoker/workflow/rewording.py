"""Finds which prompts a framework's instructions were, when a journal's call was made.

A framework makes plain text of a prompt, so it is known only by its words. After a rewording, a
history that the agent has stored holds words that are no longer any prompt's.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import combinations, islice, product
from typing import Any

import msgspec

from stoker.workflow.prompts import NamedMessage, Prompt, Use
from stoker.workflow.rules import EXACT_RULES, current_rules

INSTRUCTING = ("system", "developer")
_READINGS_MAX = 4096
_ONE_OF_SEVERAL = Use("")
"""Stands for the words of several prompts, since nothing shows which of them is meant."""


def prompt_of(message: Mapping[str, Any], prompts: Collection[Prompt]) -> Prompt | None:
    if message.get("role") not in INSTRUCTING:
        return None
    same = [each for each in prompts if each == message.get("content")]
    if len(same) > 1 and current_rules() >= EXACT_RULES:
        return Prompt.of(same[0], _ONE_OF_SEVERAL, None)
    return next(iter(same), None)


def named_by_words(
    messages: Sequence[bytes], prompts: Collection[Prompt]
) -> dict[int, NamedMessage]:
    """By position. What they were named when they were stored does not count, since the app never
    stored those names, and is free to drop them."""
    named = {}
    for at, message in enumerate(messages if prompts else ()):
        fields = msgspec.json.decode(message)
        if (prompt := prompt_of(fields, prompts)) is not None:
            named[at] = NamedMessage.of(fields | {"content": prompt})
    return named


def readings(messages: Sequence[bytes], prompts: Collection[Prompt]) -> Iterator[Sequence[bytes]]:
    """Each list of marks that a fingerprint may have covered in place of these messages. There can
    be too many to try, so those that differ least from today's reading come first."""
    return islice(_by_difference([_marks(each, prompts) for each in messages]), _READINGS_MAX)


def _by_difference(marks: list[list[bytes]]) -> Iterator[Sequence[bytes]]:
    places = [place for place, each in enumerate(marks) if len(each) > 1]
    for count in range(len(places) + 1):
        for changed in combinations(places, count):
            yield from product(*(m[1:] if at in changed else m[:1] for at, m in enumerate(marks)))


def _marks(message: bytes, prompts: Collection[Prompt]) -> list[bytes]:
    """Today's comes first."""
    fields = msgspec.json.decode(message)
    if fields.get("role") not in INSTRUCTING or type(words := fields.get("content")) is not str:
        return [message]
    # Earlier rules took the first of several prompts with the same words.
    same = [each for each in prompts if each == words and current_rules() >= EXACT_RULES]
    possible = *(same or prompts), Prompt.of(words, _ONE_OF_SEVERAL, None)
    marks = [message, *(NamedMessage.of(fields | {"content": each}).mark for each in possible)]
    if (today := prompt_of(fields, prompts)) is not None:
        marks.insert(0, NamedMessage.of(fields | {"content": today}).mark)
    return [*dict.fromkeys(marks)]
