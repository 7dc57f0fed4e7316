"""A chat's messages, as the agent that owns the chat holds them."""

from __future__ import annotations

import asyncio
from array import array
from typing import Any, cast

import msgspec
from xxhash import xxh3_64_intdigest

from stoker.errors import TooLarge
from stoker.limits import CHAT_BYTES_MAX
from stoker.protocol.transcript import Transcript
from stoker.workflow import tool_results
from stoker.workflow.calls import ChatState, MessagesDropped
from stoker.workflow.prompts import NamedMessage
from stoker.workflow.replay.futures import Future
from stoker.workflow.replay.receives import mark_read
from stoker.workflow.replay.run import WorkflowRun
from stoker.workflow.tool_results import pairing_of

NO_MESSAGES = Transcript()
_FILLERS_END = b'"content":"%b"}' % tool_results.NO_RESULT.encode()


def _no_result(id: str) -> bytes:
    return msgspec.json.encode(tool_results.no_result(id))


def _is_a_filler(message: bytes) -> bool:
    return message.endswith(_FILLERS_END)


def _may_call(messages: list[bytes]) -> bool:
    """A generator would take longer, at every step."""
    for message in messages:  # noqa: SIM110
        if tool_results.CALLS_KEY in message:
            return True
    return False


class ChatLog:
    """Messages past `count` belong to a call that has not settled."""

    __slots__ = (
        "__weakref__", "count", "has_calls", "is_a_frameworks", "is_a_requests", "marks", "named",
        "open_calls", "pairs_calls", "shared", "source", "state", "unread",
    )  # fmt: skip

    def __init__(self, state: ChatState, pairs_calls: bool) -> None:
        self.state = state
        self.shared = state
        """What the host sees. It differs from `state` only until a cancelled call has settled."""
        self.count = 0
        self.named: dict[int, NamedMessage] = {}
        """The messages that are prompts, by position."""
        self.marks: array[int] | None = None
        """Like the transcript's digests, but with each prompt's mark. None until there is one."""
        self.is_a_frameworks = False
        """Its prompts are known only by their words."""
        self.is_a_requests = False
        """It is the gateway's, which has its own limit on size."""
        self.source: ChatLog | None = None
        """What it is a copy of, until that has settled its calls and handed over its messages."""
        self.unread: list[Future[Any]] = []
        """Receives that were added. A call or the agent reads them by reading the chat."""
        self.pairs_calls = pairs_calls
        """It fills in missing results, as `tool_results` explains."""
        self.has_calls = False
        self.open_calls: tuple[str, ...] | None = ()
        """The ids of the tool calls that lack a result. None if only the text can tell."""

    def __del__(self) -> None:
        # The run keeps the state until it ends, but nothing can read these messages again.
        self.shared.transcript = NO_MESSAGES

    def read(self) -> Transcript:
        """Return the transcript, or replay the run if its worker has dropped the messages."""
        transcript = self.state.transcript
        if transcript.messages and not transcript.messages[0]:
            cast(WorkflowRun, asyncio.get_running_loop()).abandon_step(MessagesDropped())
        return transcript

    def give_to_a_framework(self) -> None:
        """A framework counts the messages itself, so none may be filled in."""
        self.is_a_frameworks, self.pairs_calls = True, False

    def mark_read(self) -> None:
        while self.unread:
            mark_read(self.unread.pop())

    def add(self, messages: list[bytes]) -> None:
        self._settle(self._add_paired(messages, is_a_request=False))

    def add_prompt(self, messages: list[bytes]) -> None:
        """Add the messages of a model call, which count only once it has its reply."""
        self._add_paired(messages, is_a_request=True)

    def add_reply(self, message: bytes) -> None:
        self.append(message)
        may_call = self.pairs_calls and tool_results.CALLS_KEY in message
        self._settle(pairing_of(message).makes if may_call else ())

    def _settle(self, open_calls: tuple[str, ...] | None) -> None:
        self.count, self.open_calls = len(self.state.transcript.messages), open_calls
        if open_calls:
            self.has_calls = True

    def _add_paired(self, messages: list[bytes], is_a_request: bool) -> tuple[str, ...] | None:
        if not self.pairs_calls or (self.open_calls == () and not _may_call(messages)):
            self._extend(messages)
            return ()
        self.has_calls, earlier = True, list[bytes]()
        if self.open_calls is None:
            earlier = self._since_the_last_reply(before=messages)
        whole, open_calls = tool_results.paired(
            self.open_calls or (), earlier + messages, pairing_of, _no_result, is_a_request
        )
        kept = len(earlier)
        if whole[:kept] != earlier:  # The gap is among the messages that it has, and stays filled.
            kept = next(at for at in range(kept, len(whole)) if whole[at] is earlier[-1]) + 1
            self._rewrite(self.count - len(earlier), whole[:kept])
        self._extend(whole[kept:])
        return None if any(map(_is_a_filler, whole)) else open_calls

    def _since_the_last_reply(self, before: list[bytes]) -> list[bytes]:
        """A result may come after other messages, such as a picture for an earlier result. Its
        filler is then taken out."""
        start = tool_results.last_reply_in(held := self.read().messages)
        earlier = [self.named.get(at, held[at]) for at in range(start, self.count)]
        if fillers := [*filter(_is_a_filler, earlier)]:
            ids = [it.answers for it in map(pairing_of, before) if it.role == "tool"]
            spent = {*map(_no_result, filter(None, ids)), *fillers[: ids.count(None)]}
            if not spent.isdisjoint(fillers):
                self._rewrite(start, earlier := [each for each in earlier if each not in spent])
        return earlier

    def _rewrite(self, start: int, messages: list[bytes]) -> None:
        self.keep(start)
        for message in messages:
            self.append(message)
        self.has_calls = True
        self._settle(None)

    def _extend(self, messages: list[bytes]) -> None:
        size = self.state.transcript.sizes[-1] + sum(map(len, messages))
        if size > CHAT_BYTES_MAX and not self.is_a_requests:
            raise TooLarge(f"the chat is {size:,} bytes; CHAT_BYTES_MAX is {CHAT_BYTES_MAX:,}")
        for message in messages:
            self.append(message)

    def append(self, message: bytes) -> None:
        transcript, mark = self.state.transcript, message
        if type(message) is NamedMessage:
            self.named[len(transcript)], self.marks = message, self.marks or transcript.digests[:]
            transcript.note_prompt(msgspec.json.encode(message.packed()))
            mark, message = message.mark, bytes(message)
        if self.marks:
            self.marks.append(xxh3_64_intdigest(mark, self.marks[-1]))
        transcript.append(message)

    def begin_as(self, other: ChatLog, count: int) -> None:
        is_cut = other.has_calls and 0 < count < other.count
        self.open_calls = None if is_cut else other.open_calls if count else ()
        self.has_calls = other.has_calls and count > 0
        # The host may still hold the longer transcript, so it is replaced and never cut.
        self.state.transcript = other.state.transcript.prefix(count)
        self.count = len(self.state.transcript)
        if other.marks:
            self.marks = other.marks[: count + 1]
            self.named = {at: each for at, each in other.named.items() if at < count}

    def note_fork(self, copy: ChatState, run: WorkflowRun, is_a_source: bool = False) -> None:
        """`copy` has just been given its first messages. The host need not be sent those again.
        If it `is_a_source` of later copies, the host is sent the rest of them now."""
        count = len(copy.transcript)
        base = min(self.shared.home_count, self.state.home_count, count)
        is_behind = base < count and self.state is self.shared
        behind = copy if is_a_source else self.shared if is_behind else None
        run.note_fork(copy, self.shared.number, base, behind)

    def keep(self, count: int) -> None:
        self.begin_as(self, count)
        self.state.home_count = min(self.state.home_count, self.count)
