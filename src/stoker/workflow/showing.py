"""What a tool shows to its session's client while it runs."""

from collections.abc import Callable
from contextvars import ContextVar

CHARS_PER_S = 256_000
"""A call may also show this many at once."""
PIECE_CHARS = 200
"""What a piece counts as besides its text, so that many small ones are limited too."""
GAP = "\n[...]\n"

SINK = ContextVar[Callable[[str], None] | None]("stoker.show", default=None)


def show(text: str) -> None:
    """Inside a tool or a method: stream text to any client that follows. It is never stored."""
    if not isinstance(text, str):
        raise TypeError(f"stoker.show takes text, not {type(text).__name__}")
    if text and (sink := SINK.get()) is not None:
        sink(text)


class Throttled:
    """A sink that drops what comes too fast. A tool never waits for its audience."""

    def __init__(self, sink: Callable[[str], None], clock: Callable[[], float]) -> None:
        self._sink, self._clock = sink, clock
        self._room, self._at_s, self._dropping = float(CHARS_PER_S), clock(), False

    def __call__(self, text: str) -> None:
        before_s, self._at_s = self._at_s, self._clock()
        self._room = min(self._room + (self._at_s - before_s) * CHARS_PER_S, CHARS_PER_S)
        was_dropping, self._dropping = self._dropping, self._room <= 0
        if self._dropping and was_dropping:
            return
        if self._dropping or len(text) > CHARS_PER_S:
            text = GAP if self._dropping else GAP + text[-CHARS_PER_S:]
        self._room -= len(text) + PIECE_CHARS
        self._sink(text.encode(errors="replace").decode())
