"""Finds which prompts a framework's instructions were, when a journal's call was made.

A framework makes plain text of a prompt, so it is known only by its words. After a rewording, a
history that the agent has stored holds words that are no longer any prompt's.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import islice, product
from typing import Any

import msgspec

from stoker.workflow.prompts import NamedMessage, Prompt, Use
from stoker.workflow.rules import EXACT_RULES, current_rules

INSTRUCTING = ("system", "developer")
_READINGS_MAX = 1024
_ONE_OF_SEVERAL = Use("")
"""Stands for the words of several prompts, since nothing shows which of them is meant."""


def prompt_of(message: Mapping[str, Any], prompts: Collection[Prompt]) -> Prompt | None:
    if message.get("role") not in INSTRUCTING:
        return None
    same = [each for each in prompts if each == message.get("content")]
    if len(same) > 1 and current_rules() >= EXACT_RULES:
        return Prompt.of(same[0], _ONE_OF_SEVERAL, None)
    return next(iter(same), None)


def readings(messages: Sequence[bytes], prompts: Collection[Prompt]) -> Iterator[Sequence[bytes]]:
    """Each list of marks that a fingerprint may have covered in place of these messages."""
    return islice(product(*(_marks(each, prompts) for each in messages)), _READINGS_MAX)


def _marks(message: bytes, prompts: Collection[Prompt]) -> list[bytes]:
    fields = msgspec.json.decode(message)
    if fields.get("role") not in INSTRUCTING or type(words := fields.get("content")) is not str:
        return [message]
    # Earlier rules took the first of several prompts with the same words.
    same = [each for each in prompts if each == words and current_rules() >= EXACT_RULES]
    possible = *(same or prompts), Prompt.of(words, _ONE_OF_SEVERAL, None)
    return [message, *(NamedMessage.of(fields | {"content": each}).mark for each in possible)]
