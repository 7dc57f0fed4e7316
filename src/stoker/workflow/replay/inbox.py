"""An agent's messages, and the receives that want them. Any change needs a new `LOOP_RULES`.

A message stays here until the agent reads it, or a call starts with it. The oldest one goes to
the oldest receive that something is waiting for, and comes back if that stops waiting before it
has read it. So a receive that nobody will read takes nothing.
See journal/bug-message-lost-to-unread-receive.md.
"""

from __future__ import annotations

import asyncio
from bisect import insort
from itertools import takewhile
from operator import attrgetter
from typing import Any

from stoker.errors import StokerError
from stoker.protocol.outcomes import Entry, Status
from stoker.workflow.encoding.codecs import Codec
from stoker.workflow.failures import CallFailed
from stoker.workflow.replay.book import Book
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loop import AgentLoop
from stoker.workflow.replay.mailbox import MESSAGE, receive_call
from stoker.workflow.replay.reach import Boundary, out_of_reach
from stoker.workflow.replay.receipts import Receipt, is_done
from stoker.workflow.replay.stints import Stint
from stoker.workflow.replay.waiters import (
    Interest,
    callbacks_of,
    has_told_the_agent,
    interest_of,
    is_gather_s,
    is_given_up,
    relays_of,
)

_ALWAYS_SPARED = Stint(spared=True)
"""A fetch is cancelled with the last receive that needs it."""


class _Receipt(Receipt):
    __slots__ = ("_cancelling", "_claim", "_name")
    _claim: Claim | None
    """None once it has been read, has failed or has been cancelled."""

    def _poll(self) -> None:
        if self._claim is not None and not is_done(self):
            self._claim.inbox.poll(self._claim)

    def _may_change(self) -> bool:
        return self._claim is not None

    def _pass_to(self, work: Work) -> None:
        if (claim := self._claim) is not None:
            claim.takers.append(work)
            claim.awaited = True
            claim.inbox.join(claim)

    def add_done_callback(self, callback: Any, /, **options: Any) -> None:
        super().add_done_callback(callback, **options)
        if (claim := self._claim) is not None:
            claim.awaited = True
            claim.inbox.join(claim)
            if is_done(self):
                claim.watchers.append(callback)

    def set_name(self, name: object) -> None:
        """`create_task` returns a receive as it is, since a task around it would read it."""
        self._name = str(name)

    def get_name(self) -> str:
        return self._name

    def get_coro(self) -> None:
        """It has no code of its own."""

    def get_stack(self, *, limit: int | None = None) -> list[Any]:
        return []

    def cancelling(self) -> int:
        return getattr(self, "_cancelling", 0)

    def uncancel(self) -> int:
        self._cancelling = max(self.cancelling() - 1, 0)
        return self._cancelling

    def cancel(self, msg: Any = None) -> bool:
        if (claim := self._claim) is not None:
            claim.inbox.withdraw(claim)
        cancelled = super().cancel(msg)
        self._cancelling = self.cancelling() + cancelled
        return cancelled


class Claim(Work):
    """One receive. The host hears of it only through a `Fetch`."""

    __slots__ = (
        "awaited", "codec", "fetched", "inbox", "listed", "made", "message", "passed", "relays",
        "shut_out", "takers", "watchers",
    )  # fmt: skip

    future_type = _Receipt
    future: _Receipt

    def __init__(self, inbox: Inbox, codec: Codec, made: int) -> None:
        super().__init__(receive_call(), (), None)
        self.inbox, self.codec = inbox, codec
        self.made = made
        """The number of the entry in whose wake it was made."""
        self.awaited = self.fetched = self.listed = False
        self.passed = False
        """A later receive has had its turn, so an orphaned task no longer gets one."""
        self.shut_out = bool(inbox.readers)
        """The agent is restarting, and a message would be lost on it."""
        self.message: tuple[int, bytes] | None = None
        """The one that it has been lent, and its place in the order of arrival."""
        self.takers: list[Work] = []
        """The calls that have it as an argument."""
        self.watchers: list[Any] = []
        """The callbacks that have heard of its message."""
        self.relays: list[asyncio.Future[Any]] = []

    def live_takers(self) -> list[Work]:
        self.takers = [work for work in self.takers if work.waiting >= 0]
        return self.takers

    def was_read(self, fed: int) -> bool:
        if self.future._read or any(map(has_told_the_agent, self.watchers)):
            return True
        return any(work.settled or 0 <= work.started < fed for work in self.live_takers())

    def is_relayed(self) -> bool:
        """Only one of its relays has read it, and they have yet to get it to the agent."""
        if len(self.relays) < 2 or self.live_takers():
            return False
        woke_a_task = any(
            getattr(each, "__self__", None) is self.relays[0] for each in self.watchers
        )
        if self.future._read != 1 + woke_a_task:  # A task reads once more, as it wakes.
            return False
        return _succeeded(self.relays[0]) and not all(map(_succeeded, self.relays))

    def interest(self) -> Interest:
        if self.live_takers():
            return Interest.WAITING
        return interest_of(self.watchers if self.message else callbacks_of(self.future))


def _succeeded(future: asyncio.Future[Any]) -> bool:
    return future.done() and not future.cancelled() and future._exception is None


class Fetch(Work):
    """Asks the host for the next message, whichever receive will get it."""

    __slots__ = ("inbox",)

    def __init__(self, inbox: Inbox, lane: list[Work], index: int) -> None:
        super().__init__(receive_call(), (), lane)
        self.inbox, self.call.index = inbox, index

    def prepare(self, values: list[bytes]) -> None:
        pass

    def accept(self, entry: Entry) -> tuple[None, bytes]:
        self.inbox.add(entry.value)
        return None, b""

    def abandon(self, entry: Entry | None) -> None:
        if entry is not None and entry.status is Status.OK:
            self.inbox.add(entry.value)


class Inbox(Boundary):
    __slots__ = (
        "_arrived", "_book", "_fetch", "_lane", "_line", "_loop", "_next", "_queue", "readers",
    )  # fmt: skip

    def __init__(self, loop: AgentLoop, book: Book) -> None:
        self._loop, self._book = loop, book
        self._queue: list[tuple[int, bytes]] = []
        self._arrived = 0
        self._line: list[Claim] = []
        """Oldest first. One that a later one has passed leaves, until the agent turns to it."""
        self._lane: list[Work] = []
        self._fetch: Fetch | None = None
        self._next: Claim | None = None
        """The one that the next message is for, if that is known."""
        self.readers: tuple[asyncio.Task[Any] | None, ...] = ()
        """Once the agent is restarting: the only tasks that may still receive."""

    @property
    def claims(self) -> list[Claim]:
        return list(self._line)

    def add(self, message: bytes) -> None:
        self._arrived += 1
        self._queue.append((self._arrived, message))

    def check(self, value: bytes) -> None:
        if self._next is not None:
            self._next.codec.receive(value, MESSAGE)

    def receive(self, codec: Codec) -> Future[Any]:
        claim = Claim(self, codec, self._book.fed)
        self._book.reserve(claim, len(self._line))
        claim.future._claim = claim
        self.join(claim)
        return claim.future

    def reserve_for(self, *readers: asyncio.Task[Any] | None) -> None:
        """Serve only the receives that these turn to from now on. With none, serve all again."""
        self.readers = readers
        for claim in self._line:
            claim.shut_out = bool(readers)

    def join(self, claim: Claim) -> None:
        if claim.shut_out and (not self.readers or asyncio.current_task() in self.readers):
            claim.shut_out = False
        if not claim.listed:
            claim.listed = True
            insort(self._line, claim, key=attrgetter("call.index"))

    def withdraw(self, claim: Claim) -> None:
        """It is being cancelled. A message that it has not read is the next receive's."""
        if claim.message is not None:
            if claim.was_read(self._book.fed) or claim.takers:
                return
            self._take_back(claim)
        self._close(claim)
        if self._fetch is not None and self._fetch.call.index == claim.call.index:
            self._fetch.future.cancel()

    def poll(self, claim: Claim) -> None:
        self.join(claim)
        while claim.message is None and claim.listed and self._lend(self._first(polled=claim)):
            pass

    def match(self) -> bool:
        """Nothing else of the agent can run. True: a receive has been given a message."""
        set_aside: list[list[Any]] = []
        for claim in [claim for claim in self._line if claim.message is not None]:
            if claim.is_relayed():
                self._review_relays(claim)
            elif claim.was_read(self._book.fed):
                self._close(claim)
            elif not claim.awaited:
                set_aside.append([claim.future])
            elif (interest := claim.interest()) is Interest.NONE:
                self._take_back(claim)
            elif interest is Interest.DORMANT and self._is_lost([claim.future]):
                assert claim.message is not None
                insort(self._queue, claim.message)  # Its `gather` may end with a copy, unseen.
                self._close(claim)
        if set_aside:
            for (future,) in out_of_reach(set_aside, self._loop.roots(), thorough=True):
                self._take_back(future._claim)
        self._next = self._first()
        return self._lend(self._next)

    def recall_orphans(self) -> bool:
        """The agent has nothing else to wait for, so it counts on them. False if none is served."""
        for claim in self._line:
            claim.passed = False
        return self.match()

    def fetch(self) -> None:
        """Have the host look for a message just as long as a receive lacks one."""
        lacking = [claim for claim in self._line if claim.message is None and not claim.shut_out]
        del lacking[: len(self._queue)]
        if self._next is None and lacking and not lacking[0].awaited:
            self._next = lacking[0]
        if self._fetch is not None and not self._fetch.future.done():
            if not lacking:
                self._fetch.future.cancel()
        elif lacking:
            claim = self._next or lacking[0]
            index = self._book.take_index() if claim.fetched else claim.call.index
            self._fetch = Fetch(self, self._lane, index)
            claim.fetched = True
            self._book.submit(self._fetch)
            self._fetch.stint = _ALWAYS_SPARED
            self._fetch.call.after = self._fetch.call.after or claim.call.after

    def unread(self) -> list[bytes]:
        fed = self._book.fed + 1
        lent = [each.message for each in self._line if each.message and not each.was_read(fed)]
        return [message for _, message in sorted(self._queue + lent)]

    def forget(self) -> None:
        for claim in self._line:
            claim.future._claim = claim.future._work = None
        self._line.clear()
        self._next = self._fetch = None
        self.readers = ()

    def _first(self, polled: Claim | None = None) -> Claim | None:
        """The receive that is due the next message."""
        passed: list[tuple[Claim, Interest]] = []
        for claim in self._line:
            if claim.message is None and not claim.shut_out:
                interest = Interest.WAITING if claim is polled else claim.interest()
                if interest is Interest.WAITING:
                    break
                passed.append((claim, interest))
        else:
            orphans = (each for each, interest in passed if interest is Interest.ORPHANED)
            return next((each for each in orphans if not each.passed), None)
        for earlier, interest in passed:
            if earlier.made == claim.made and self._keeps_its_place(earlier):
                return earlier
            earlier.passed = True
            if interest is Interest.NONE:
                self._leave(earlier)
        return claim

    def _keeps_its_place(self, claim: Claim) -> bool:
        """Receives that were made together keep their order, whichever is awaited first."""
        if claim.awaited:
            return False
        if asyncio.current_task() is not None:  # A running task's variables cannot be searched.
            return True
        return not out_of_reach([[claim.future]], self._loop.roots(), thorough=True)

    def _lend(self, claim: Claim | None) -> bool:
        if claim is None or not self._queue or self._book.frozen:
            return False
        message = self._queue.pop(0)
        try:
            value, data = claim.codec.receive(message[1], MESSAGE)
        except StokerError as error:
            self._close(claim)
            self._book.fail(claim, CallFailed("receive", type(error).__name__, str(error)))
        else:
            claim.message, claim.watchers = message, callbacks_of(claim.future)
            claim.relays = relays_of(claim.future)
            self._book.succeed(claim, value, data)
        return True

    def _review_relays(self, claim: Claim) -> None:
        """If one has failed or is given up, the message is back unless the agent holds a copy."""
        assert claim.message is not None
        holders = [claim.future, *takewhile(_succeeded, claim.relays)]
        relay = claim.relays[len(holders) - 1]
        if (relay.done() or is_given_up(relay)) and self._is_lost(holders):
            insort(self._queue, claim.message)
            self._close(claim)
        elif relay.done():
            self._close(claim)

    def _is_lost(self, holders: list[Any]) -> bool:
        return bool(out_of_reach([holders], self._loop.roots(), True, dead_end=is_gather_s))

    def _take_back(self, claim: Claim) -> None:
        assert claim.message is not None
        insort(self._queue, claim.message)
        claim.message, claim.watchers, claim.settled, claim.awaited = None, [], False, True
        asyncio.Future.__init__(claim.future, loop=self._loop)  # It is pending again.
        claim.future._work = claim

    def _leave(self, claim: Claim) -> None:
        if claim.listed:
            claim.listed = False
            self._line.remove(claim)

    def _close(self, claim: Claim) -> None:
        self._leave(claim)
        claim.future._claim = None
