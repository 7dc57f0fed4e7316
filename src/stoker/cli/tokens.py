"""Showing the provisional output of several calls on one terminal."""

from stoker.protocol.requests import Provisional

QUIET_S = 0.5


class Interleaver:
    """Shows one call's output as it comes. That of other calls waits until it falls quiet."""

    def __init__(self) -> None:
        self._speaker: str | None = None
        self._heard_s = 0.0
        self._waiting: dict[str, str] = {}
        self._parts: dict[str, type] = {}
        self._titles: dict[str, str] = {}

    def hear(self, piece: Provisional, now: float) -> str:
        """The text to show now. A retry, which starts again at offset 0, gets a new heading."""
        said = self._labelled(piece)
        self._titles[piece.future] = f"{piece.label or piece.future} {piece.tool}".rstrip()
        if piece.future == self._speaker and piece.offset:
            self._heard_s = now
            return said
        earlier = self._waiting.pop(piece.future, "")
        text = (earlier if piece.offset else "") + said
        if self._speaker not in (None, piece.future) and now - self._heard_s < QUIET_S:
            self._waiting[piece.future] = text
            return ""
        before = self.clear()
        self._speaker, self._heard_s = piece.future, now
        return f"{before}[{self._titles[piece.future]}] {text}"

    def _labelled(self, piece: Provisional) -> str:
        """The reasoning, the answer and each tool call begin on a line of their own."""
        call, before = piece.tool_call, self._parts.get(piece.future)
        self._parts[piece.future] = part = type(piece.delta)
        said = call.arguments if call else piece.text or piece.reasoning
        if piece.offset and before in (None, part) and not (call and call.name):
            return said
        label = f"(calls {call.name}) " if call else "(thinks) " if piece.reasoning else ""
        return "\n" * bool(piece.offset) + label + said

    def clear(self) -> str:
        """End the speaker's line, and give up all that waited."""
        lines = [f"[{self._titles[future]}] {text}\n" for future, text in self._waiting.items()]
        text = ("\n" if self._speaker else "") + "".join(lines)
        self._speaker, self._waiting = None, {}
        return text
