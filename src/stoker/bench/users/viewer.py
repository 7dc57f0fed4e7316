"""What a user who watches a turn has been shown, and when."""

from collections.abc import Iterable

from xxhash import xxh3_64

from stoker.bench.kit import Kit, agent_label
from stoker.bench.records import AGENT_SHIFT, Seen
from stoker.client import Provisional
from stoker.standins.pacing import HEAD_CHARS, MARK_STRIDE, marks_of


class _Reply:
    """Its content, and then its tool call's arguments. Only their digest is kept."""

    __slots__ = ("hash", "head", "key", "label", "mark", "offset", "size")

    def __init__(self, label: str) -> None:
        self.label = label
        self.hash = xxh3_64()
        self.head = ""
        self.offset = self.size = self.key = self.mark = 0
        """`offset` is what the next piece should have. It counts a tool's name too."""


class Viewer:
    """Of the turn whose opening call is `step`. It shows these of the turn's agents."""

    def __init__(self, kit: Kit, step: int, agents: Iterable[int]) -> None:
        self._kit = kit
        self._step = step
        self.labels = {agent_label(index): index for index in agents}
        self._replies: dict[str, _Reply] = {}
        self._paths = {"0": agent_label(0)}
        """The label of each agent, by its path."""

    def show(self, piece: Provisional) -> None:
        reply = self._replies.get(piece.future)
        # A piece that a new owner took from a journal may lack its label.
        agent = piece.future.rpartition(".")[0]
        label = self._paths[agent] = piece.label or self._paths.get(agent, "")
        if piece.tool or label not in self.labels:
            return
        if reply is None or not piece.offset:
            if not self._replies:
                self._kit.record_visit(Seen.FIRST_TEXT, self._step)
            reply = self._replies[piece.future] = _Reply(label)
        if piece.offset != reply.offset:
            reply.hash.update(b"a piece is missing, or came twice")
        text, call = piece.text, piece.tool_call
        reply.offset = piece.offset + len(text)
        if call is not None:
            text += call.arguments
            reply.offset += len(call.name) + len(call.arguments)
        reply.hash.update(text.encode())
        reply.size += len(text)
        if reply.size > reply.mark:
            self._time(reply, text)

    def close(self, answered: bool) -> None:
        """An agent's reply has surely ended once its next has begun, or the turn has its answer."""
        latest = {reply.label: reply for reply in self._replies.values()}
        now = self._kit.wall()
        for reply in self._replies.values():
            ended = answered or latest[reply.label] is not reply
            agent = self._step | self.labels[reply.label] << AGENT_SHIFT
            self._kit.recorder.shown.add(agent, reply.hash.intdigest() >> 1, ended, now)

    def _time(self, reply: _Reply, text: str) -> None:
        if not reply.mark:
            reply.head += text[:HEAD_CHARS]
            if len(reply.head) < HEAD_CHARS:
                return
            reply.key, reply.mark = marks_of(reply.head)
        while reply.size > reply.mark:
            self._kit.recorder.viewed.add(self._step, reply.key ^ reply.mark, self._kit.wall())
            reply.mark += MARK_STRIDE
