"""The new process's side of replacing a node in place. No I/O, no clock.

It has the node's address and incarnation, so other nodes see no change. It passes on what concerns
the steps and objects that the old process still has. See journal/replacing-a-node.md.
"""

from collections import deque
from collections.abc import Callable
from typing import Any, cast

from stoker.control.effects import SendMessage
from stoker.control.switchboard import Switchboard
from stoker.policy.interface import Job, Scheduler
from stoker.protocol.grace import Contact
from stoker.protocol.messages import Message
from stoker.protocol.moves import OfferAnswer
from stoker.protocol.outcomes import Result
from stoker.protocol.signals import Load
from stoker.protocol.steps import (
    Discard,
    Drop,
    Drops,
    Fetch,
    Follow,
    Holding,
    Invoke,
    Noted,
    Publish,
    Release,
    Run,
    Sync,
)
from stoker.protocol.succession import Dismissed, Handover, Inbound, Progress, Succession

_FOR_BOTH = Drop, Drops, Fetch, Follow, Noted, OfferAnswer, Discard, Release, Contact, Publish
"""A process that lacks what one of these names ignores it."""


def object_of(run: Run) -> str:
    """Empty unless it is a call of a method."""
    work = run.work
    return work.target.object if type(work) is Invoke and work.target is not None else ""


class SharedSlots:
    """A scheduler that leaves the predecessor's calls their slots."""

    def __init__(self, scheduler: Scheduler, slots: int) -> None:
        self.scheduler, self._slots = scheduler, slots
        self.theirs = self._own = 0

    def __getattr__(self, hook: str) -> Any:
        return getattr(self.scheduler, hook)

    @property
    def _is_full(self) -> bool:
        return self.theirs > 0 and self.theirs + self._own >= self._slots

    @property
    def wake_s(self) -> float | None:
        return None if self._is_full else self.scheduler.wake_s

    def next_job(self, now: float) -> Job | None:
        job = None if self._is_full else self.scheduler.next_job(now)
        self._own += job is not None
        return job

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        self._own -= 1
        self.scheduler.finished(job, result, now)

    def load(self, now: float) -> Load:
        load = self.scheduler.load(now)
        waiting = max(load.running + self.theirs - self._slots, 0)
        load.running, load.queued = load.running + self.theirs - waiting, load.queued + waiting
        return load


class Predecessor:
    """What the old process still has."""

    def __init__(
        self,
        handover: Handover,
        board: Switchboard,
        tell: Callable[[Succession], None],
        serve: Callable[[str, Message], None],
        now: float,
    ) -> None:
        """`tell` reaches the old process, and `serve` handles a message in this one."""
        self._board, self.tell, self._serve = board, tell, serve
        self.steps = set(handover.steps)
        self.objects = {name for session in handover.estate.sessions for name in session.objects}
        self.running = handover.running
        self._syncs = deque[tuple[str, Sync]]()
        """Those that it has yet to answer. A host needs one answer for the whole node."""
        self._shared: dict[str, SharedSlots] = {}
        for shard, (epoch, address) in handover.owners.items():
            board.owners.admits(shard, epoch, address)
        board.owners.synced_s |= handover.synced_s
        if handover.published:
            board.on_message("", handover.published, now)
        for name, controller in board.controllers.items():
            if knowledge := handover.knowledge.get(name):
                controller.scheduler.inherit(knowledge, now)
            shared = SharedSlots(controller.scheduler, controller.instance.slots)
            self._shared[name], shared.theirs = shared, self.running.get(name, 0)
            controller.scheduler = cast(Scheduler, shared)

    def route(self, sender: str, message: Message) -> None:
        if type(message) is Sync:
            self._syncs.append((sender, message))
            return self.tell(Inbound(sender, message))
        if type(message) is Run and self._has(message):
            return self.tell(Inbound(sender, message))
        if isinstance(message, _FOR_BOTH):
            self.tell(Inbound(sender, message))
        self._serve(sender, message)

    def _has(self, run: Run) -> bool:
        return (run.instance, run.key) in self.steps or object_of(run) in self.objects

    def take_sync(self) -> tuple[str, Sync]:
        """The one that its next `Holding` answers."""
        return self._syncs.popleft()

    def on_progress(self, progress: Progress, now: float) -> None:
        self.steps.difference_update(progress.ended)
        self.objects.difference_update(each.object for each in progress.yielded)
        self.running = progress.running
        for name in self.running.keys() - self._board.controllers.keys():
            self.tell(Dismissed(name))
        for name, shared in self._shared.items():
            before, shared.theirs = shared.theirs, self.running.get(name, 0)
            if shared.theirs < before and (controller := self._board.controllers.get(name)):
                controller.on_alarm(now)

    def on_ended(self, now: float) -> None:
        """Hosts send again the steps that it had, once this process has twice not listed them."""
        self.on_progress(Progress([*self.steps], {}, []), now)
        for name, controller in self._board.controllers.items():
            if cast(object, controller.scheduler) is (shared := self._shared.get(name)):
                controller.scheduler = cast(SharedSlots, shared).scheduler
        while self._syncs:
            self._serve(*self.take_sync())


def add_to_holding(sent: SendMessage, theirs: Holding) -> None:
    """Add the predecessor's steps to this process's answer to the same `Sync`."""
    ours = cast(Holding, sent.message)
    for instance, shards in theirs.keys.items():
        for shard, keys in shards.items():
            ours.keys.setdefault(instance, {}).setdefault(shard, []).extend(keys)
    ours.queued = ours.queued + theirs.queued
