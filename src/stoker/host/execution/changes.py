"""Keeps a host's chats and objects in step with their run, which is in a worker.

The host's core reads prompts and states from these. A chat or object changes only between its
calls. It is reported with each call that names it, and again once that call's entry has been fed.
"""

from collections.abc import Callable
from sys import intern

from msgspec.structs import replace

from stoker.host.execution import wire
from stoker.host.execution.interface import AgentRan
from stoker.protocol.outcomes import Entry
from stoker.protocol.transcript import Transcript
from stoker.workflow.calls import Call, ChatState, Fork, GivenChat, ObjectState, PassedChat

_SWEEP_MIN = 8
_MESSAGE_OVERHEAD_BYTES = 64


class Reporter:
    """The worker's side: turns a run's events into reports."""

    __slots__ = (
        "_calls", "_changes", "_job", "_keep_messages", "_objects", "_open", "_reply", "_send",
        "_sent", "_size", "_sweep_at", "forks",
    )  # fmt: skip

    def __init__(self, job: int, keep_messages: bool, send: Callable[[wire.RanPart], None]) -> None:
        self._job, self._keep_messages, self._send = job, keep_messages, send
        self.forks: list[Fork] = []
        """Those of the step that is running."""
        self._open: dict[int, ChatState | ObjectState] = {}
        self._sent: dict[ChatState, int] = {}
        """The length of each of the host's chats that has messages."""
        self._objects: set[int] = set()
        self._sweep_at = _SWEEP_MIN
        self._reply: bytes | None = None
        self._changes: list[wire.ChatChange] = []
        self._calls: list[wire.CallMade] = []
        self._size = 0

    def start_afresh(self) -> None:
        """Assume nothing of the host's copies. This needs `keep_messages`."""
        for chat in self._sent:
            chat.home_count, self._sent[chat] = 0, -1
        self._objects.clear()

    def report(self, event: AgentRan) -> None:
        for chat, source, base, digest, _ in self.forks:  # First, before their sources change.
            if base:
                self._changes.append(wire.ChatChange(chat.number, base, digest, [], (), source))
                self._sent[chat] = base
        entry, accepted = event.entry, None
        if entry is not None and (subject := self._open.pop(entry.index, None)) is not None:
            if isinstance(subject, ChatState):
                self._reply = entry.value
                self._chat(subject)
                self._reply = None
            elif subject.state is not None:
                subject.state, accepted = None, subject.number
        for call in event.calls:
            self._call(call)
        if self.forks:
            for fork in self.forks:  # Or each later copy would bring the same messages again.
                if fork.behind is not None and fork.behind.transcript.messages:
                    self._chat(fork.behind)
            self.forks.clear()
        ended = event.ended and (*event.ended[:-1], self._pass(event.ended.chats))
        if len(self._sent) > self._sweep_at:
            for dropped in [chat for chat in self._sent if not chat.transcript.messages]:
                self._chat(dropped)
            self._sweep_at = max(2 * len(self._sent), _SWEEP_MIN)
        ran = wire.Ran(
            self._job, self._changes, self._calls,
            entry is not None, accepted, [*event.cancels], ended, event.more,
            event.unhandled, event.plain, event.unread, event.decided, event.returned,
            event.restarting, event.bug, event.interrupted,
        )  # fmt: skip
        self._changes, self._calls, self._size = [], [], 0
        self._send(ran)

    def _call(self, call: Call) -> None:
        size = len(call.args)
        if (chat := call.chat) is not None:
            self._chat(chat)
            self._open[call.index] = chat
            made = wire.CallMade(replace(call, chat=None), chat.number)
        elif (item := call.object) is not None:
            self._open[call.index] = item
            made = wire.CallMade(replace(call, object=None), None, item.number)
            if item.number not in self._objects:
                self._objects.add(item.number)
                made.init_args = item.init_args
                size += len(item.init_args)
        elif call.chats:
            made = wire.CallMade(replace(call, chats=()), chats=self._pass(call.chats))
        else:
            made = wire.CallMade(call)
        self._calls.append(made)
        self._grow(size)

    def _pass(self, chats: tuple[PassedChat, ...]) -> wire.NamedChats:
        """Each is named only once, and then the host's copy is its receiver's."""
        for each in chats:
            self._chat(each.state)
            self._sent.pop(each.state, None)
        return [(each.key, each.state.number) for each in chats]

    def _chat(self, chat: ChatState) -> None:
        transcript, held = chat.transcript, self._sent.get(chat, -1)
        messages, sizes, count = transcript.messages, transcript.sizes, len(transcript.messages)
        base = min(chat.home_count, count)  # Here its home is the host. A cut lowers the count.
        if base == count == held:
            return
        chat.home_count = self._sent[chat] = count
        if not count:
            del self._sent[chat]
        for end in range(min(base + 1, count), count + 1):
            size = sizes[end] - sizes[base] + (end - base) * _MESSAGE_OVERHEAD_BYTES
            if size > wire.BATCH_BYTES or end == count:
                new: list[bytes | None] = [*messages[base:end]]
                if new and new[0] is self._reply:
                    new[0] = None
                if not self._keep_messages:
                    messages[base:end] = [b""] * (end - base)
                change = wire.ChatChange(chat.number, base, transcript.digests[base], new)
                if transcript.prompts:
                    change.prompts = transcript.prompts_between(base, end)
                self._changes.append(change)
                self._grow(size)
                base = end

    def _grow(self, size: int) -> None:
        self._size += size
        if self._size > wire.BATCH_BYTES:
            part = wire.RanPart(self._job, self._changes, self._calls)
            self._changes, self._calls, self._size = [], [], 0
            self._send(part)


class StateReplica:
    """The host's side. It lasts through moves between workers, since each replay makes the same
    changes."""

    __slots__ = ("_chats", "_given", "_objects", "passed")

    def __init__(self, given: tuple[GivenChat, ...]) -> None:
        self._given = given
        self.passed: list[int] = []
        """The chats that the report in hand has passed on."""
        self._chats: dict[int, ChatState] = {}
        self._objects: dict[int, ObjectState] = {}

    def change_chat(self, change: wire.ChatChange, entry: Entry | None) -> bool:
        """False if the chat began otherwise before the run was replayed."""
        base, messages = change.base, change.messages
        if (chat := self._chats.get(change.number)) is None:
            chat = self._chats[change.number] = ChatState(change.number, Transcript())
        transcript = chat.transcript
        if (source := change.source) is not None:
            whole = self._chats[source].transcript if source >= 0 else None
            whole = self._given[-1 - source].transcript() if whole is None else whole
            transcript = chat.transcript = whole.prefix(base)
        elif not base or base < len(transcript.messages):
            # The core may still hold the old transcript, so it is replaced and never cut.
            transcript = transcript.prefix(base) if base else Transcript(seed=change.digest)
            chat.transcript, chat.home_count = transcript, min(chat.home_count, base)
        if not transcript.starts_with(base, change.digest):
            return False
        for message in messages:
            if message is None:
                assert entry is not None
                message = entry.value
            transcript.append(message)
        if change.prompts:
            transcript.prompts = transcript.prompts or []
            transcript.prompts += change.prompts
        return True

    def pass_on(self, named: wire.NamedChats) -> tuple[PassedChat, ...]:
        self.passed += (number for _, number in named)
        return tuple(PassedChat(key, self._chats[number]) for key, number in named)

    def forget_passed(self) -> None:
        """Only once the report is whole, since a worker may be lost in the middle of one."""
        while self.passed:
            self._chats.pop(self.passed.pop(), None)

    def accept_state(self, number: int, entry: Entry) -> None:
        item = self._objects[number]
        item.state, item.state_version = entry.state, entry.state_version

    def complete(self, made: wire.CallMade) -> Call:
        call = made.call
        call.name = intern(call.name)  # Its span keeps it.
        if made.chats:
            call.chats = self.pass_on(made.chats)
        elif made.chat is not None:
            call.chat = self._chats[made.chat]
        elif made.object is not None:
            if made.init_args is not None:
                item = self._objects.setdefault(made.object, ObjectState(made.object, b""))
                item.init_args = made.init_args
            call.object = self._objects[made.object]
        return call
