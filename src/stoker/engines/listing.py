"""Keeps the ids of a stream's tokens, for a reply that may be interrupted."""

import re
from collections.abc import Callable

from stoker.control.executors import ListedTokens

_EVENT_END = b"\n\n"
_TOKENS = re.compile(rb'"token_ids": ?\[(\d[\d, ]*)\]')
_FINISHED = re.compile(rb'"finish_reason": ?"')
_PROMPT_TOKENS = re.compile(rb'"prompt_tokens": ?(\d{1,9})\b')


def noting_tokens(listed: ListedTokens) -> Callable[[bytes], None]:
    """The events are searched and not parsed, which costs little for the many replies that stay.
    A wrong find can only keep a reply from moving, since the ids must match its text."""
    listed.tokens, listed.prompt_tokens, listed.ended, rest = [], 0, False, b""

    def note(data: bytes) -> None:
        nonlocal rest
        events, _, rest = (rest + data).rpartition(_EVENT_END)
        if found := _TOKENS.findall(events):
            listed.tokens += map(int, re.findall(rb"\d{1,18}", b",".join(found)))
        if _FINISHED.search(events):
            listed.ended = True
        if not listed.prompt_tokens and (count := _PROMPT_TOKENS.search(events)):
            listed.prompt_tokens = int(count[1])

    return note
