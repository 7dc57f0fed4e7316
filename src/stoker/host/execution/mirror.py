"""Keeps a host's copies of a run's chats and objects in step with the run, which is in a worker.

The host's core reads prompts and states from these copies, so they are the very objects that it
was given before the run moved. A chat or object changes only between its calls. It is reported
with each call that names it, and again once that call's entry has been fed.
"""

import sys
from collections.abc import Iterator

from msgspec.structs import replace

from stoker.host.execution import wire
from stoker.host.execution.interface import AgentRan
from stoker.protocol.outcomes import Entry
from stoker.protocol.transcript import Transcript
from stoker.workflow.calls import AgentRun, Call, ChatState, ObjectState

_SWEEP_MIN = 8
_MESSAGE_OVERHEAD_BYTES = 64


class Reporter:
    """The worker's side: turns a run's events into reports."""

    def __init__(self) -> None:
        self._open: dict[int, tuple[ChatState | None, ObjectState | None]] = {}
        self._sent: dict[ChatState, tuple[int, int]] = {}
        """The length and digest of the host's copy of each chat that has messages."""
        self._objects: set[int] = set()
        self._sweep_at = _SWEEP_MIN

    def start_afresh(self) -> None:
        """The reports so far were not sent, so assume nothing of the host's copies."""
        self._sent = dict.fromkeys(self._sent, (0, 0))
        self._objects.clear()

    def reports(self, event: AgentRan) -> Iterator[tuple[wire.Report, int]]:
        """Each comes with its rough size."""
        if event.entry is not None:
            chat, item = self._open.pop(event.entry.index, (None, None))
            if chat is not None:
                yield from self._changes(chat)
            if item is not None and item.state is not None:
                item.state = None
                yield wire.StateAccepted(item.number), 0
        for call in event.calls:
            yield from self._call(call)
        if len(self._sent) > self._sweep_at:
            for dropped in [chat for chat in self._sent if not chat.transcript.messages]:
                yield from self._changes(dropped)
            self._sweep_at = max(2 * len(self._sent), _SWEEP_MIN)
        yield wire.Ran(event.entry is not None, list(event.cancels), event.ended, event.more), 0

    def _call(self, call: Call) -> Iterator[tuple[wire.Report, int]]:
        chat, item = call.chat, call.object
        if chat is not None:
            yield from self._changes(chat)
        if item is not None and item.number not in self._objects:
            self._objects.add(item.number)
            yield wire.ObjectMade(item.number, item.init_args), len(item.init_args)
        if chat is not None or item is not None:
            self._open[call.index] = chat, item
            call = replace(call, chat=None, object=None)
        numbers = (None if each is None else each.number for each in (chat, item))
        yield wire.CallMade(call, *numbers), len(call.args)

    def _changes(self, chat: ChatState) -> Iterator[tuple[wire.Report, int]]:
        transcript = chat.transcript
        count, digest = self._sent.pop(chat, (0, 0))
        if transcript.messages:
            self._sent[chat] = len(transcript), transcript.digests[-1]
        # The run lowers `home_count` whenever it cuts the chat, and the host's must follow.
        cut_to, chat.home_count = chat.home_count, sys.maxsize
        messages, sizes, seed = transcript.messages, transcript.sizes, transcript.digests[0]
        base = count if transcript.starts_with(count, digest) else 0
        for end in range(base, len(messages) + 1):
            size = sizes[end] - sizes[base] + (end - base) * _MESSAGE_OVERHEAD_BYTES
            if size > wire.FRAME_BYTES or end == len(messages):
                yield wire.ChatChanged(chat.number, base, messages[base:end], seed, cut_to), size
                base = end


class Mirror:
    """The host's side. It takes over the chats and objects of `run`, which has halted."""

    def __init__(self, run: AgentRun | None) -> None:
        self._run = run
        self._chats = {chat.number: chat for chat in run.chats} if run else {}
        self._objects = {item.number: item for item in run.objects} if run else {}
        for chat in self._chats.values():
            chat.mirrored = True

    def unwind(self) -> None:
        """Close the run that was left behind. Its `finally` blocks get empty chats to spoil."""
        run, self._run = self._run, None
        if run is None:
            return
        kept = [(chat, chat.transcript, chat.home_count) for chat in run.chats]
        for chat in run.chats:
            chat.transcript = Transcript()
        try:
            run.close()
        finally:
            for chat, transcript, home_count in kept:
                chat.transcript, chat.home_count = transcript, home_count

    def change_chat(self, change: wire.ChatChanged) -> None:
        if (chat := self._chats.get(change.number)) is None:
            chat = self._chats[change.number] = ChatState(change.number, Transcript())
        chat.home_count = min(chat.home_count, change.home_count_max)
        if not change.base:  # The core may still hold the old transcript, so it is never cut.
            chat.transcript = Transcript(seed=change.seed)
        assert len(chat.transcript) == change.base
        chat.transcript.extend(change.messages)

    def make_object(self, made: wire.ObjectMade) -> None:
        item = self._objects.setdefault(made.number, ObjectState(made.number, made.init_args))
        item.init_args = made.init_args

    def accept_state(self, number: int, entry: Entry) -> None:
        item = self._objects[number]
        item.state, item.state_version = entry.state, entry.state_version

    def complete(self, made: wire.CallMade) -> Call:
        call = made.call
        if made.chat is not None:
            call.chat = self._chats[made.chat]
        if made.object is not None:
            call.object = self._objects[made.object]
        return call
