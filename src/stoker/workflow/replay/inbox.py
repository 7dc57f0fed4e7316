"""An agent's messages, and the receives that want them. Any change needs a new `LOOP_RULES`.

Receives are served in the order made, but one that the agent has given up on lets later ones pass.
A message is only lent: until the agent has read it, or a call has started with it, it comes back
once it can no longer be read. See journal/bug-message-lost-to-unread-receive.md.
"""

from __future__ import annotations

import asyncio
import math
import sys
from bisect import insort
from itertools import islice
from operator import attrgetter
from types import FrameType
from typing import Any

from stoker.errors import StokerError
from stoker.protocol.outcomes import Entry, Status
from stoker.workflow.calls import HOLDING
from stoker.workflow.encoding.codecs import Codec
from stoker.workflow.failures import CallFailed
from stoker.workflow.replay.book import Book
from stoker.workflow.replay.frames import usable_by
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loans import Carrier, Loan, is_dead_end, is_the_agent_s, is_waited_for
from stoker.workflow.replay.loop import AgentLoop
from stoker.workflow.replay.mailbox import MESSAGE, receive_call
from stoker.workflow.replay.paths import looks_at_result
from stoker.workflow.replay.reach import Boundary, out_of_reach
from stoker.workflow.replay.stints import Dismissal, is_kept, is_spared
from stoker.workflow.replay.waiters import Interest, interest_in, is_done

_INDEX = attrgetter("call.index")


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
            claim.awaited, claim.keeps_place = True, False
            claim.inbox.join(claim)

    def add_done_callback(self, callback: Any, /, **options: Any) -> None:
        super().add_done_callback(callback, **options)
        if (claim := self._claim) is not None:
            claim.awaited, claim.keeps_place = True, False
            claim.inbox.join(claim)

    def _outlast_wait(self) -> None:
        if (claim := self._claim) is not None and claim.interest() is Interest.NONE:
            claim.inbox.keep_place(claim)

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
            if _asks_whether_it_came(claim, sys._getframe(1)):
                self._poll()
                self._mark_read()
            if self._claim is not None:
                claim.inbox.withdraw(claim)
        cancelled = super().cancel(msg)
        self._cancelling = self.cancelling() + cancelled
        return cancelled


def _asks_whether_it_came(claim: Claim, caller: FrameType) -> bool:
    """As `if not stop.cancel()` does."""
    has_come = claim.loan is not None or bool(claim.inbox._queue)
    return has_come and is_the_agent_s(caller) and looks_at_result(caller)


class Claim(Work):
    """One receive. The host hears of it only through a `Fetch`."""

    __slots__ = (
        "awaited",
        "codec",
        "disowned",
        "fetched",
        "inbox",
        "keeps_place",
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
        self.keeps_place = True
        """It has had no waiter, or its last was a `wait` that ended with no failure or timeout."""
        self.yields_from = math.inf
        """The receives from this index pass it: they follow an exception, or its last `wait`."""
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
        "_aboard", "_arrived", "_book", "_fetch", "_lane", "_lent", "_line", "_loop", "_next",
        "_noted", "_queue", "_reviewed", "reserved", "serves_kept",
    )  # fmt: skip

    def __init__(self, loop: AgentLoop, book: Book) -> None:
        self._loop, self._book = loop, book
        self._queue: list[tuple[int, bytes]] = []
        self._arrived = 0
        self._line: list[Claim] = []
        """Those with no message, oldest first. One that is passed leaves until it is wanted."""
        self._lent: dict[Claim, None] = {}
        """Those whose message is not known to have been read."""
        self._aboard: dict[int, tuple[Any, list[Claim]]] = {}
        """More of those, by the future that waits to deliver them all, such as a `gather`."""
        self._lane: list[Work] = []
        self._fetch: Fetch | None = None
        self._next: Claim | None = None
        """The one that the next message is for, if that is known."""
        self._noted = 0, 0
        self._reviewed = 0
        """The receives with a lower index were there when all were last reviewed."""
        self.reserved = False
        """The agent is restarting, so a message would be lost on anything but its clean-up."""
        self.serves_kept = True
        """Work that is only kept for a clean-up gets messages all the same."""

    @property
    def claims(self) -> list[Claim]:
        aboard = (claim for _, claims in self._aboard.values() for claim in claims)
        return sorted((*self._line, *self._lent, *aboard), key=_INDEX)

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
        if not claim.listed and claim.loan is None:
            claim.listed = True
            insort(self._line, claim, key=_INDEX)

    def keep_place(self, claim: Claim) -> None:
        """It stays ahead of the receives made so far. A new one may be meant to replace it."""
        claim.keeps_place, claim.yields_from = True, self._book.next_index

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
        """Serve it in mid-step, unless an earlier message may be about to come back."""
        self.join(claim)
        if not self._queue:
            return
        self._disembark()
        for each in self._lent:
            loan = each.loan
            assert loan is not None
            is_held = claim.call.index < loan.held_for
            if not (is_held or each.was_read(self._book.fed) or each.takers or loan.conveyor()):
                return
        while claim.listed:
            first = self._first(polled=claim)
            may_be_dropped = first is not claim and claim.call.index >= self._reviewed
            if may_be_dropped or not self._lend(first):
                return

    def is_next(self, claim: Claim) -> bool:
        """A message is here, and no older receive lacks one."""
        if not self._queue:
            return False
        oldest = next(filter(self._lacks_one, self._line), claim)
        return claim.call.index <= oldest.call.index

    def serve_calls(self) -> None:
        """The run is ending, and a call whose message is here must start before that."""
        if asyncio.current_task(self._loop) is None:
            self._review()
        for claim in list(self._line):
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
        self._reviewed = self._book.next_index
        self._disembark()
        for claim in list(self._lent):
            loan = claim.loan
            assert loan is not None
            loan.held_for = 0
            if claim.was_read(self._book.fed):
                self._close(claim)
            elif claim.takers:
                continue
            elif (conveyor := loan.conveyor()) is None:
                stays_done = loan.needs_its_receive() or not claim.disowned
                doubtful[claim] = [*loan.holders, *[claim.future] * stays_done]
                loan.held_for = self._book.next_index
            elif asyncio.isfuture(conveyor):
                self._aboard.setdefault(id(conveyor), (conveyor, []))[1].append(claim)
                del self._lent[claim]
        for claim in self._line if self._queue or len(self._line) > 1 else ():
            if claim.interest() is Interest.WAITING:
                break
            if claim.keeps_place:
                doubtful[claim] = [claim.future]
        if not doubtful:
            return
        lost = self._lost(doubtful)
        for claim, group in doubtful.items():
            if not lost.issuperset(map(id, group)):
                continue
            if claim.loan is None:
                self._leave(claim)
            else:
                self._give_back(claim, claim.loan)

    def _disembark(self) -> None:
        for key, (conveyor, claims) in list(self._aboard.items()):
            if not is_waited_for(conveyor):
                del self._aboard[key]
                self._lent |= dict.fromkeys(claims)

    def _lost(self, doubtful: dict[Claim, list[Any]]) -> set[int]:
        """The `id` of each of these futures that the agent's code can no longer come to."""
        missing = list({id(each): [each] for group in doubtful.values() for each in group}.values())
        tasks, makers = self._loop.tasks, {claim.maker for claim in doubtful}
        likely = [task for n, task in enumerate(tasks) if n == 0 or hash(task) in makers]
        roots = [value for task in likely for value in usable_by(task)]
        if missing := out_of_reach(missing, roots, True, is_dead_end):
            roots = [value for task in tasks for value in usable_by(task)]
            roots += (claim.future._callbacks for claim in self._line)
            roots += *self._loop.roots(), *self._book.open.values()
            missing = out_of_reach(missing, roots, True, is_dead_end)
        return {id(each) for (each,) in missing}

    def fetch(self) -> None:
        """Have the host look for a message just as long as a receive lacks one."""
        for each in self._lane:  # The receive whose number it has may have got another's message.
            self._book.unlink(each.call.index)
        queued = len(self._queue)
        lacking = list(islice(filter(self._lacks_one, self._line), queued, queued + 1))
        if self._next is None and lacking and not lacking[0].awaited:
            self._next = lacking[0]
        if self._fetch is not None and not self._fetch.future.done():
            claims_to_hold = self._fetch.call.args == HOLDING and not self._has_a_call_out()
            if not lacking or (claims_to_hold and not self._holds_unread()):
                self._fetch.future.cancel()
        if lacking and (self._fetch is None or self._fetch.future.done()):
            claim = self._next or lacking[0]
            index = self._book.take_index() if claim.fetched else claim.call.index
            self._fetch = Fetch(self, self._lane, index)
            if self._holds_unread():
                self._fetch.call.args = HOLDING
            claim.fetched = True
            self._book.submit(self._fetch)
            self._fetch.call.after = self._fetch.call.after or claim.call.after

    def unread(self) -> list[bytes]:
        lent = [each.loan.message for each in self.claims if each.loan and not self._is_read(each)]
        return [message for _, message in sorted(self._queue + lent)]

    def forget(self) -> None:
        for claim in self.claims:
            claim.future._work = None
            self._close(claim)
        self._aboard.clear()
        self._next = self._fetch = None

    def _holds_unread(self) -> bool:
        """The host learns of this only from a new fetch."""
        return bool(self._aboard or self._queue) or not all(map(self._is_read, self._lent))

    def _is_read(self, claim: Claim) -> bool:
        """A call that has started in this step counts."""
        return claim.was_read(self._book.fed + 1)

    def _lacks_one(self, claim: Claim) -> bool:
        if not self.serves_kept and is_kept(claim.stint):
            return False
        return not self.reserved or is_spared(claim.stint)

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
        if most is Interest.NONE:
            return None
        wanted = next(claim for claim, interest in ahead.items() if interest is most)
        for claim, interest in ahead.items():
            if claim is wanted or (claim.keeps_place and wanted.call.index < claim.yields_from):
                break
            claim.passed |= bool(self._queue)
            if interest is Interest.NONE:
                self._leave(claim)
        return claim

    def _is_busy(self) -> bool:
        return not all(isinstance(work, Fetch) for work in self._book.open.values())

    def _has_a_call_out(self) -> bool:
        return any(w.started >= 0 and not isinstance(w, Fetch) for w in self._book.open.values())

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
            claim.disowned = claim.interest() in (Interest.DORMANT, Interest.ORPHANED)
            self._leave(claim)
            claim.loan, self._lent[claim] = Loan(message), None
            claim.loan.held_for = self._book.next_index
            claim.future._loans = [claim.loan]
            self._book.succeed(claim, value, data)
        return True

    def _give_back(self, claim: Claim, loan: Loan) -> None:
        """The agent never knew that the receive was done, so it may be pending again."""
        insort(self._queue, loan.message)
        if loan.needs_its_receive():  # Then the agent cannot reach it any more.
            return self._close(claim)
        loan.holders.clear()
        claim.loan, claim.settled, claim.awaited, claim.keeps_place = None, False, True, False
        asyncio.Future.__init__(claim.future, loop=self._loop)
        claim.future._work, claim.future._loans = claim, []
        del self._lent[claim]
        self.join(claim)

    def _leave(self, claim: Claim) -> None:
        if claim.listed:
            claim.listed = False
            self._line.remove(claim)

    def _close(self, claim: Claim) -> None:
        self._leave(claim)
        self._lent.pop(claim, None)
        claim.future._claim = None
        if claim.loan is not None:
            claim.loan.holders.clear()
