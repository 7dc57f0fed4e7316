"""Gives out replies token by token as a server makes them, and notes when some were made."""

import asyncio
from bisect import bisect_right
from collections.abc import Callable
from itertools import accumulate
from typing import Protocol

from xxhash import xxh3_64_intdigest

from stoker.standins.core import DECODING, FINISHED
from stoker.standins.generation import TextGeneration
from stoker.standins.runner import CoreDriver

HEAD_CHARS = 24
"""This much of a reply's start tells it from all others."""
MARK_STRIDE = 251
"""One character in so many is timed. A prime, so that no stream interval keeps step with it."""
_TICK_MIN_S = 0.002
_PHASES = 4
"""Servers take their steps at these many offsets. To wake for each costs more than its tokens."""

OnMade = Callable[[str, int, int, float], None]
"""Takes a request's tag, its reply's key, a character's offset, and the wall time of its making."""


def marks_of(head: str) -> tuple[int, int]:
    """The key of the reply that begins so, and the offset of its first mark after offset 0."""
    key = xxh3_64_intdigest(head[:HEAD_CHARS].encode()) >> 1
    return key, HEAD_CHARS + key % MARK_STRIDE


class Listener(Protocol):
    def hear(self, pieces: list[str], begin: int, end: int) -> None:
        """The tokens from `begin` to `end` are out, in whole intervals but for the reply's last."""


class _Feed:
    __slots__ = (
        "due",
        "ends",
        "interval",
        "key",
        "listener",
        "mark",
        "mark_token",
        "pieces",
        "sent",
    )

    def __init__(self, listener: Listener, interval: int) -> None:
        self.listener = listener
        self.interval = interval
        self.pieces: list[str] = []
        self.ends: list[int] = []
        """The offset at which each piece ends."""
        self.sent = self.key = self.mark = self.mark_token = 0
        self.due = 1
        """The count of tokens at which there is next something to send."""


class Pacer:
    """One server's streams. As in a real engine, one step gives each of them its next token."""

    def __init__(self, runner: CoreDriver, on_made: OnMade | None) -> None:
        spec = runner.spec
        step_ms = spec.decode_ms_per_token if spec.engine == "lane" else spec.step_ms
        self._tick_s = max(step_ms * spec.time_factor / 1000, _TICK_MIN_S)
        self._steps_a_write = spec.steps_per_write
        self._steps = 0
        self._phase = xxh3_64_intdigest(runner.name.encode()) % _PHASES / _PHASES
        self._runner = runner
        self._on_made = on_made
        self._feeds: dict[TextGeneration, _Feed] = {}
        self._call_later = asyncio.get_running_loop().call_later
        self._due_s: float | None = None

    def submit(self, generation: TextGeneration, listener: Listener, interval: int = 1) -> None:
        """As in vLLM, the first token goes at once, then `interval` at a time, then the rest."""
        self._feeds[generation] = _Feed(listener, interval)
        self._runner.watch(generation, FINISHED, lambda: self._finish(generation))
        self._runner.submit(generation)
        if self._due_s is None:
            now = self._runner.clock()
            self._due_s = (now // self._tick_s + 1 + self._phase) * self._tick_s
            self._call_later(self._due_s - now, self._tick)

    def leave(self, generation: TextGeneration) -> None:
        """Aborts it, unless it has finished."""
        self._feeds.pop(generation, None)
        self._runner.leave(generation)

    def _tick(self) -> None:
        """A late tick dates its tokens by when it was due, so that a slow stand-in shows as lag."""
        assert self._due_s is not None
        now, decoded = self._runner.clock(), self._runner.core.decoded_tokens
        made_s, self._steps = min(self._due_s, now), self._steps + 1
        writes = not self._steps % self._steps_a_write
        for generation, feed in list(self._feeds.items()):
            if generation.phase is DECODING:
                made = min(decoded(generation, now), generation.reply_tokens - 1)
                if made > feed.mark_token:
                    self._mark(generation, feed, made, made_s)
                if made >= (due := feed.due) and (writes or not feed.sent):
                    begin, feed.sent = feed.sent, made - (made - due) % feed.interval
                    feed.due = feed.sent + feed.interval
                    feed.listener.hear(feed.pieces, begin, feed.sent)
        steps = max((now - self._due_s) // self._tick_s, 1)
        self._due_s = self._due_s + steps * self._tick_s if self._feeds else None
        if self._due_s is not None:
            self._call_later(max(self._due_s - now, 0), self._tick)

    def _finish(self, generation: TextGeneration) -> None:
        feed = self._feeds.pop(generation)
        self._mark(generation, feed, generation.reply_tokens, generation.ended_s)
        feed.listener.hear(feed.pieces, feed.sent, generation.reply_tokens)

    def _mark(self, generation: TextGeneration, feed: _Feed, made: int, made_s: float) -> None:
        """Note the time of each mark among the first `made` tokens."""
        if not feed.pieces:
            feed.pieces = generation.pieces()
            feed.ends = list(accumulate(map(len, feed.pieces)))
        while feed.mark_token < made:
            if offset := feed.mark:
                feed.mark += MARK_STRIDE
            else:
                feed.key, feed.mark = marks_of("".join(feed.pieces[:HEAD_CHARS]))
            feed.mark_token = bisect_right(feed.ends, feed.mark)
            if generation.tag and self._on_made:
                self._on_made(generation.tag, feed.key, offset, self._runner.wall_at(made_s))
