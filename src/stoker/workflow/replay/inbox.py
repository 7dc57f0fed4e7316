"""An agent's messages, and the receives that want them. Any change needs a new `LOOP_RULES`.

Receives are served in the order made, but one that the agent has given up on lets later ones pass.
A message is only lent: until the agent has read it, or a call has started with it, it comes back
once it can no longer be read. See journal/bug-message-lost-to-unread-receive.md.
"""

from __future__ import annotations

import asyncio
import math
from bisect import insort
from operator import attrgetter
from typing import Any

from stoker.errors import StokerError
from stoker.protocol.outcomes import Entry, Status
from stoker.workflow.encoding.codecs import Codec
from stoker.workflow.failures import CallFailed
from stoker.workflow.replay.book import Book
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loans import Carrier, Loan, is_dead_end
from stoker.workflow.replay.loop import AgentLoop
from stoker.workflow.replay.mailbox import MESSAGE, receive_call
from stoker.workflow.replay.reach import Boundary, out_of_reach
from stoker.workflow.replay.stints import Dismissal, is_spared
from stoker.workflow.replay.waiters import Interest, interest_in, is_done


class Receipt(Carrier, Future[Any]):
    """The future of a receive."""

    __slots__ = ("_cancelling", "_claim", "_loans", "_name")
    _claim: Claim | None
    """None once it has been read, has failed or has been cancelled."""

    def _poll(self) -> None:
        if self._claim is not None and not is_done(self):
            self._claim.inbox.poll(self._claim)

    def _has_mail(self) -> bool:
        return self._claim is not None and bool(self._claim.inbox._queue)

    def _offer(self) -> None:
        claim = self._claim
        if claim is not None and not is_done(self) and claim.inbox.is_next(claim):
            self._poll()

    def exception(self) -> BaseException | None:
        self._poll()
        return super().exception()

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
            if isinstance(msg, Dismissal) and is_spared(claim.stint):
                return False
            claim.inbox.withdraw(claim)
        cancelled = super().cancel(msg)
        self._cancelling = self.cancelling() + cancelled
        return cancelled


class Claim(Work):
    """One receive. The host hears of it only through a `Fetch`."""

    __slots__ = (
        "awaited",
        "codec",
        "disowned",
        "fetched",
        "inbox",
        "listed",
        "loan",
        "passed",
        "takers",
        "yields_from",
    )

    future_type = Receipt
    future: Receipt

    def __init__(self, inbox: Inbox, codec: Codec) -> None:
        super().__init__(receive_call(), (), None)
        self.inbox, self.codec = inbox, codec
        self.awaited = False
        """Until it is, the agent cannot have given up on it."""
        self.yields_from = math.inf
        """Its task met an exception before awaiting it, so the receives from this index pass it."""
        self.fetched = self.listed = False
        self.disowned = False
        """It was given up on before its message came, or cancelled since."""
        self.passed = False
        """A later receive has been given a message ahead of it."""
        self.loan: Loan | None = None
        self.takers: list[Work] = []
        """The calls that have it as an argument."""

    def live_takers(self) -> list[Work]:
        self.takers = [work for work in self.takers if work.waiting >= 0]
        return self.takers

    def was_read(self, fed: int) -> bool:
        if self.loan is not None and self.loan.was_read():
            return True
        return any(work.settled or 0 <= work.started < fed for work in self.live_takers())

    def interest(self) -> Interest:
        return Interest.WAITING if self.live_takers() else interest_in(self.future)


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
        "_arrived", "_book", "_fetch", "_lane", "_line", "_loop", "_next", "_noted", "_queue",
        "reserved",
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
        self._noted = 0, 0
        self.reserved = False
        """The agent is restarting, so a message would be lost on anything but its clean-up."""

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
        claim = Claim(self, codec)
        self._book.reserve(claim, len(self._line))
        claim.future._claim, claim.future._loans = claim, []
        self.join(claim)
        return claim.future

    def join(self, claim: Claim) -> None:
        if not claim.listed:
            claim.listed = True
            insort(self._line, claim, key=attrgetter("call.index"))

    def withdraw(self, claim: Claim) -> None:
        """It is being cancelled. A message that nothing has heard of is the next receive's."""
        if (loan := claim.loan) is not None:
            if claim.was_read(self._book.fed) or claim.takers or claim.awaited:
                claim.disowned = True
                return
            self._give_back(claim, loan)
        self._close(claim)
        if self._fetch is not None and self._fetch.call.index == claim.call.index:
            self._fetch.future.cancel()

    def note_exception(self, task: asyncio.Task[Any], is_main: bool) -> None:
        """It may skip the `await` of a receive that the task has made, and leave its variable."""
        if self._noted == (noted := (hash(task), self._book.next_index)):
            return
        self._noted = noted
        for claim in self._line:
            is_its_own = claim.maker == hash(task) if claim.maker else is_main
            if is_its_own and not hasattr(claim.future, "_name"):
                claim.yields_from = min(claim.yields_from, self._book.next_index)

    def poll(self, claim: Claim) -> None:
        self.join(claim)
        while claim.loan is None and claim.listed and self._lend(self._first(polled=claim)):
            pass

    def is_next(self, claim: Claim) -> bool:
        """A message is here, and no older receive lacks one."""
        if not self._queue:
            return False
        oldest = next(filter(self._lacks_one, self._line), claim)
        return claim.call.index <= oldest.call.index

    def serve_calls(self) -> None:
        """The run is ending, and a call whose message is here must start before that."""
        for claim in self.claims:
            if claim.listed and claim.live_takers():
                self.poll(claim)

    def match(self) -> bool:
        """Nothing else of the agent can run. True: a receive has been given a message."""
        self._review()
        self._next = self._first()
        return self._lend(self._next)

    def _review(self) -> None:
        """Take back each message, and drop each receive, that the agent can no longer get at."""
        doubtful: dict[Claim, list[Any]] = {}
        may_be_ahead = len(self._line) > 1
        for claim in self.claims:
            if (loan := claim.loan) is None:
                may_be_ahead = may_be_ahead and claim.interest() is not Interest.WAITING
                if may_be_ahead and not claim.awaited:
                    doubtful[claim] = [claim.future]
            elif claim.was_read(self._book.fed):
                self._close(claim)
            elif not (claim.takers or loan.is_on_its_way()):
                stays_done = loan.needs_its_receive() or not claim.disowned
                doubtful[claim] = [*loan.holders, *[claim.future] * stays_done]
        if not doubtful:
            return
        holders = {id(each): [each] for group in doubtful.values() for each in group}
        roots = [*self._loop.roots(), *self._book.open.values(), *map(_callbacks, self._line)]
        unreached = out_of_reach(list(holders.values()), roots, True, is_dead_end)
        lost = {id(each) for (each,) in unreached}
        for claim, group in doubtful.items():
            if not lost.issuperset(map(id, group)):
                continue
            if claim.loan is None:
                self._leave(claim)
            else:
                self._give_back(claim, claim.loan)

    def fetch(self) -> None:
        """Have the host look for a message just as long as a receive lacks one."""
        lacking = list(filter(self._lacks_one, self._line))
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
            self._fetch.call.after = self._fetch.call.after or claim.call.after

    def unread(self) -> list[bytes]:
        fed = self._book.fed + 1
        lent = [each.loan.message for each in self._line if each.loan and not each.was_read(fed)]
        return [message for _, message in sorted(self._queue + lent)]

    def forget(self) -> None:
        for claim in self.claims:
            claim.future._work = None
            self._close(claim)
        self._next = self._fetch = None

    def _lacks_one(self, claim: Claim) -> bool:
        return claim.loan is None and (not self.reserved or is_spared(claim.stint))

    def _first(self, polled: Claim | None = None) -> Claim | None:
        """The receive that is due the next message."""
        ahead: dict[Claim, Interest] = {}
        for claim in filter(self._lacks_one, self._line):
            ahead[claim] = interest = Interest.WAITING if claim is polled else claim.interest()
            if interest is Interest.WAITING:
                break
            if interest is Interest.ORPHANED and claim.passed and self._is_busy():
                del ahead[claim]  # The agent is likely to come back for the next one too.
        most = max(ahead.values(), default=Interest.NONE)
        if most < Interest.ORPHANED:
            return None
        wanted = next(claim for claim, interest in ahead.items() if interest is most)
        for claim, interest in ahead.items():
            if claim is wanted or not (claim.awaited or claim.yields_from <= wanted.call.index):
                break
            claim.passed |= bool(self._queue)
            if interest is Interest.NONE:
                self._leave(claim)
        return claim

    def _is_busy(self) -> bool:
        return not all(isinstance(work, Fetch) for work in self._book.open.values())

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
            claim.disowned = claim.interest() is Interest.ORPHANED
            claim.loan = Loan(message)
            claim.future._loans = [claim.loan]
            self._book.succeed(claim, value, data)
        return True

    def _give_back(self, claim: Claim, loan: Loan) -> None:
        """The agent never knew that the receive was done, so it may be pending again."""
        insort(self._queue, loan.message)
        if loan.needs_its_receive():  # Then the agent cannot reach it any more.
            return self._close(claim)
        loan.holders.clear()
        claim.loan, claim.settled, claim.awaited = None, False, True
        asyncio.Future.__init__(claim.future, loop=self._loop)
        claim.future._work, claim.future._loans = claim, []

    def _leave(self, claim: Claim) -> None:
        if claim.listed:
            claim.listed = False
            self._line.remove(claim)

    def _close(self, claim: Claim) -> None:
        self._leave(claim)
        claim.future._claim = None
        if claim.loan is not None:
            claim.loan.holders.clear()


def _callbacks(claim: Claim) -> Any:
    return claim.future._callbacks
