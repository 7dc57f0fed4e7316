"""The local controller of one instance: events and the time go in, effects come out."""

from collections import Counter
from collections.abc import Container, Iterator, Sequence
from typing import cast

from msgspec.structs import replace

from stoker.control.backpressure import Backpressure
from stoker.control.blame import SUSPECT_CRASHES
from stoker.control.chats import Chats
from stoker.control.continuing import count_whole
from stoker.control.effects import (
    AbortJob,
    InterruptJob,
    Outbox,
    Retain,
    SendMessage,
    SendText,
    SetAlarm,
    StartJob,
    StartWarm,
)
from stoker.control.held import (
    BLOCKED,
    FINISHED,
    OFFERED,
    QUEUED,
    RUNNING,
    HeldJob,
    begun_of,
    fence_of,
)
from stoker.control.mover import Mover
from stoker.control.owners import Owners
from stoker.policy.interface import CacheOrder, Evict, Job, Scheduler, Warm
from stoker.protocol.deltas import Delta
from stoker.protocol.live import START, LiveText, Position, after
from stoker.protocol.messages import Message
from stoker.protocol.moves import COPY_ATTEMPT, Offer, OfferAnswer
from stoker.protocol.outcomes import OK, Result, Suspicion
from stoker.protocol.signals import Directive, Instance, Load
from stoker.protocol.steps import (
    Advise,
    BegunReply,
    ChatDelta,
    Done,
    Drop,
    Fetch,
    Follow,
    Kept,
    Moved,
    Need,
    Returned,
    Run,
    Tokens,
    Trial,
)

REPEAT_AFTER_S = (0.5, 0.9, 1.9, 3.9)
"""A kept result is repeated ever more seldom: the usual cause is a ledger that is down."""
REPEAT_BYTES_MAX = 4096
"""A larger result is sent once to each owner, and again only if that asks for it."""
MOVABLE_TRIES = 2
"""A step that the host has sent more often stays put, or a bad move could be made for ever."""

_NO_MESSAGES: list[bytes] = []


class Controller:
    """Holds the instance's steps from `Run` to `Drop`. The scheduler decides; this keeps the books.

    The caller has checked each host message against `owners`.
    """

    def __init__(
        self,
        instance: Instance,
        scheduler: Scheduler,
        incarnation: str,
        owners: Owners,
        outbox: Outbox,
        counters: Counter[str],
    ) -> None:
        self.instance = instance
        self.name = instance.name
        self.mover = Mover(instance.name, incarnation)
        self.serving = False
        self.stateless_only = False
        """It is a sandbox that lacks only its lease. Hosts use it if they have no other."""
        self.draining = False
        self.refusing = False
        """Its engine turns requests away for now, and peers can take them."""
        self.unsound = False
        """It is refusing because its engine cannot serve at all."""
        self.scheduler = scheduler
        self._owners = owners
        self._outbox = outbox
        self._counters = counters
        self._chats = Chats(instance)
        self._steps: dict[str, HeldJob] = {}
        self._finished: dict[HeldJob, None] = {}
        self._backpressure = Backpressure()
        self._slotless: set[HeldJob] = set()
        """Running steps that the scheduler takes for ended."""
        self._alarm_s: float | None = None

    def fits(self, run: Run) -> bool:
        return run.pool in ("", self.instance.pool)

    # From hosts

    def on_run(self, run: Run, now: float) -> None:
        held = self._steps.get(run.key)
        if held is None or not self._absorbs(held, run, now):
            step = self._receive(run, now)
            if step is None:
                self._counters["needs"] += 1
                self._tell(run, Need(self.name, run.key, run.shard, run.attempt))
            else:
                self._steps[run.key] = step
                self.scheduler.enqueue(step, now)
            self._advance(now)

    def on_drop(self, drop: Drop, now: float) -> None:
        step = self._steps.get(drop.key)
        if step is not None:
            may_unblock = bool(self._backpressure.blocked)
            self._withdraw(step, now)
            if step.phase is not FINISHED:
                self._counters[f"dropped_{step.phase}"] += 1
                self._advance(now)
            elif may_unblock:
                self._advance(now)

    def on_fetch(self, fetch: Fetch, now: float) -> None:
        step = self._steps.get(fetch.key)
        if step is not None and step.phase is FINISHED:
            self._send_result(step, now)

    def on_follow(self, follow: Follow) -> None:
        if (step := self._steps.get(follow.key)) is None or step.phase is OFFERED:
            return  # The host asks again, of whoever holds it by then.
        step.run.watched = step.run.work.stream = True  # The second counts only until it starts.
        self._show_from(step, (follow.offset, follow.digest))

    def on_advise(self, advise: Advise, now: float) -> None:
        if advise.prompt is None:
            transcript = self._chats.get(advise.chat)
        else:
            transcript = self._chats.extend(advise.prompt, lend=False)
        self.scheduler.on_advice(advise.chat, advise.advice, transcript, now)
        if advise.advice.release:
            self._chats.forget(advise.chat)
        self._advance(now)

    def on_sync(self, shards: Container[int], now: float) -> dict[int, list[str]]:
        """Repeat the results that the owner may lack, and list what is held.

        A failure is not listed. If the `Run` that was to replace it is lost, the host ignores it as
        stale, and must find the step unclaimed or it would wait for ever.
        """
        held: dict[int, list[str]] = {}
        for key, step in self._steps.items():
            if step.run.shard in shards:
                held.setdefault(step.run.shard, []).append(key)
        failures: set[str] = set()
        for step in self._finished:
            shard = step.run.shard
            if shard not in held:
                continue
            if step.result.status is not OK:
                failures.add(step.key)
            if step.told_epoch != self._owners.epochs[shard]:
                step.repeats = 0
            elif now - step.since_s >= REPEAT_AFTER_S[step.repeats]:
                step.repeats = min(step.repeats + 1, len(REPEAT_AFTER_S) - 1)
            else:
                continue
            if step.large_bytes and step.repeats:
                step.since_s = now
                self._tell(step.run, Kept(self.name, step.key, step.large_bytes))
            else:
                self._counters["results_repeated"] += 1
                self._send_result(step, now)
        if failures:
            return {shard: [k for k in keys if k not in failures] for shard, keys in held.items()}
        return held

    def on_takeover(self, shards: Container[int]) -> None:
        """A new owner may end a watched step as soon as it has replayed it, with no time to ask."""
        for step in self.steps():
            if step.text and step.run.watched and step.run.shard in shards:
                self._show_from(step, START)

    def queued(self, held: dict[int, list[str]]) -> list[str]:
        """Of those that `on_sync` has listed."""
        steps, waiting = self._steps, (QUEUED, BLOCKED)
        return [key for keys in held.values() for key in keys if steps[key].phase in waiting]

    def on_directive(self, directive: Directive, now: float) -> None:
        """Takes effect at the next event or tick."""
        self.scheduler.on_directive(directive, now)

    # From the engine or sandbox

    def on_finished(self, run: Run, result: Result, now: float) -> None:
        step = self._running(run)
        if step is None:
            return
        timing = result.timing
        timing.instance, timing.moves, timing.warmed_s = self.name, step.moves, step.warmed_s
        timing.queued_s, timing.service_s = step.since_s - step.arrived_s, now - step.since_s
        if step.transcript is not None:
            if result.status is OK:
                step.transcript.append(result.value)
            elif result.suspicion is not None and step.chat is not None:
                self._chats.forget(step.chat)  # or it might be warmed, and crash the engine again
            self._give_back(step)
        step.phase, step.result, step.repeats, step.finished_s = FINISHED, result, 0, now
        self._finished[step] = None
        step.large_bytes = 0
        if result.size > REPEAT_BYTES_MAX and result.status is OK:
            step.large_bytes = result.size
            self._backpressure.keep(step)
        self._ended(step, result, now)
        if step.made_tokens and (
            begun := begun_of(run)
        ):  # The scheduler saw only the last request.
            count_whole(result.timing, begun)
        self._send_result(step, now)
        self._advance(now)

    def on_interrupted(self, run: Run, begun: BegunReply, now: float) -> None:
        """Its request has ended in mid-reply, and all of `begun` has come to `on_text`."""
        if (step := self._running(run)) is None:
            return
        assert isinstance(run.work, ChatDelta)
        self._counters["replies_interrupted"] += 1
        self._ended(step, None, now)
        served_s = now - step.since_s
        begun.service_s = served_s + (run.work.begun.service_s if run.work.begun else 0.0)
        step.run = replace(run, work=replace(run.work, begun=begun))
        step.phase, step.made_tokens = QUEUED, len(begun.tokens)
        step.arrived_s += served_s
        self.scheduler.enqueue(step, now)
        self._advance(now)

    def on_refused(self, run: Run, reply: type[Need | Returned], now: float) -> None:
        """The sandbox lacks the step's state, or its binding."""
        step = self._running(run)
        if step is not None:
            del self._steps[run.key]
            self.scheduler.finished(step, None, now)
            self._counters["needs" if reply is Need else "unbound"] += 1
            self._tell(run, reply(self.name, run.key, run.shard, step.attempt))
            self._advance(now)

    def pass_on(self, run: Run, now: float) -> HeldJob | None:
        """Forget a step that was about to start, since the node's new process is to have it."""
        if (step := self._running(run)) is not None:
            del self._steps[run.key]
            self.scheduler.finished(step, None, now)
            self._advance(now)
        return step

    def on_text(self, run: Run, delta: Delta) -> None:
        if (step := self._running(run)) is None:
            return
        if (text := step.text) is None:
            text = step.text = LiveText()
        if run.watched:
            tokens = Tokens(run.key, step.attempt, text.end[0], delta, text.end[1])
            self._outbox.append(SendText(self._owners.addresses[run.shard], tokens))
        text.append(delta)

    def on_text_withdrawn(self, run: Run) -> None:
        """Tell listeners to forget the step's text, of this attempt or an earlier one."""
        if (step := self._running(run)) is None:
            return
        had_text, step.text = step.text is not None and step.text.end != START, None
        if had_text or run.tries > 1 or run.attempt == COPY_ATTEMPT:
            self.on_text(run, "")

    def plain_text(self, run: Run) -> str:
        """All that a running step has streamed, if none of that is reasoning or a tool call."""
        step = self._running(run)
        parts = step.text.parts() if step and step.text and step.text.start == START else []
        return parts[0] if len(parts) == 1 and isinstance(parts[0], str) else ""

    def on_trial(self, run: Run, if_lost: Suspicion, waits: bool = False) -> None:
        if (step := self._running(run)) is not None:
            self._tell(run, Trial(run.key, step.attempt, if_lost, self.name if waits else ""))

    def on_warmed(self, order: Warm, result: Result, now: float) -> None:
        if result.suspicion is not None:
            self._chats.forget(order.chat)
        for step in self.steps():
            if step.chat == order.chat and step.phase is QUEUED:
                step.warmed_s = min(step.warmed_s + result.timing.service_s, now - step.arrived_s)
        self.scheduler.warmed(order, result, now)
        self._advance(now)

    def copy(self, run: Run, tried: Container[str]) -> str | None:
        """Have a peer run a step that seems to hang here, as well. Returns which, if any."""
        step, loads = self._running(run), self.mover.loads
        peers = [name for name in loads if name not in tried]
        if step is None or step.attempt == COPY_ATTEMPT or not peers:
            return None
        peer = min(peers, key=lambda name: (loads[name].queued + loads[name].running, name))
        offer = self.mover.copy(step, peer, self._owners)
        self._outbox.append(SendMessage(self.mover.addresses[peer], offer))
        return peer

    def free_slot(self, run: Run, now: float) -> None:
        """Let others have the slot of a step that goes on hanging, up to as many slots again."""
        step = self._running(run)
        if step and step not in self._slotless and len(self._slotless) < self.instance.slots:
            self._slotless.add(step)
            self.scheduler.finished(step, None, now)
            self._advance(now)

    # From peers

    def on_offer(self, offer: Offer, sender: str, now: float) -> None:
        if not self.mover.is_new(offer):
            self._counters["offers_stale"] += 1
            return
        run = offer.run
        # An offer from before a takeover is declined. Otherwise this node might tell the new owner
        # that it lacks the step, then take it, and the source might say that it lacks it too.
        current = self._owners.admits(run.shard, run.epoch, offer.owner)
        # A node that is cut off from the owner looks idle to its peers, and would draw their steps.
        able = self._takes_work and self.fits(run) and self._owners.in_touch(run.shard, now)
        if run.attempt == COPY_ATTEMPT:
            if current and able:
                self.on_run(run, now)
            return
        accepted = current and able and self._take(offer, now)
        answer = OfferAnswer(offer.source, offer.incarnation, offer.move, accepted)
        self._outbox.append(SendMessage(sender, answer))
        if accepted:
            self._tell(run, Moved(self.name, run.key, run.shard, run.attempt, offer.move))
            self._advance(now)

    def on_answer(self, answer: OfferAnswer, now: float) -> None:
        offer = self.mover.close(answer)
        if offer is None:
            self._counters["answers_stale"] += 1
            return
        step, peer = offer
        run = step.run
        if answer.accepted:
            self._counters["moves"] += 1
            del self._steps[run.key]
            if step.chat is not None:
                self._chats.forget(step.chat)
            self._tell(run, Moved(peer, run.key, run.shard, step.attempt, step.move))
        else:
            self._requeue(step, peer, now)
            self._advance(now)

    # From the clock

    def on_alarm(self, now: float) -> None:
        self._alarm_s = None
        self._advance(now)

    def tick(self, now: float) -> Load | None:
        """The load to report; None while the instance cannot serve.

        Steps go back to the host here and not on arrival, which paces a host that has yet to hear.
        """
        self._chats.tick(now)
        for step in self.mover.expire(now):
            self._counters["moves_unanswered"] += 1
            self._return(step, now)
        if not (self._takes_work or (self.stateless_only and not self.draining)):
            waiting = (step for step in self.steps() if step.phase in (QUEUED, BLOCKED))
            for step in [step for step in waiting if not fence_of(step.run)]:
                self._return(step, now)
        self._advance(now)
        if not self.serving:
            return None
        load = self.scheduler.load(now)
        load.refusing, load.unsound = self.refusing, self.unsound
        return load

    def retire(self, now: float) -> None:
        """Give up all unfinished steps, before a new controller takes this one's place."""
        self.serving = False
        for step in [step for step in self.steps() if step.phase is not FINISHED]:
            self._return(step, now)

    # The books

    @property
    def _takes_work(self) -> bool:
        return self.serving and not (self.draining or self.refusing)

    def _absorbs(self, held: HeldJob, run: Run, now: float) -> bool:
        """Whether the step that is held already answers `run`. If not, it is withdrawn."""
        if run.attempt <= held.attempt:
            return True
        failure = held.phase is FINISHED and held.result.status is not OK
        other = run.fingerprint != held.run.fingerprint or fence_of(run) != fence_of(held.run)
        if failure or other or held.phase is OFFERED:
            self._withdraw(held, now)
            return False
        self._counters["attempts_absorbed"] += 1
        held.attempt = run.attempt
        if run.watched and run.work.stream:
            self.on_follow(Follow(self.name, run.key, run.shard, run.epoch, *START))
        if held.phase is FINISHED:
            self._send_result(held, now)
        return True

    def _receive(self, run: Run, now: float) -> HeldJob | None:
        stays = run.stays or run.tries > MOVABLE_TRIES or run.attempt == COPY_ATTEMPT
        work, movable = run.work, not (stays or fence_of(run))
        if isinstance(work, ChatDelta):
            # A prompt that crashes engines would do so while it is warmed, and escape the blame.
            transcript = self._chats.extend(work, lend=True, warmable=run.tries <= SUSPECT_CRASHES)
            if transcript is None:
                return None
            step = HeldJob(run.key, run.session, self.instance.pool, run.hint, now, movable)
            step.chat, step.transcript, step.cache_salt = work.chat, transcript, work.cache_salt
            step.made_tokens = len(work.begun.tokens) if work.begun else 0
        else:
            step = HeldJob(run.key, run.session, work.name, run.hint, now, movable)
        step.text = None
        step.run, step.attempt, step.phase, step.warmed_s = run, run.attempt, QUEUED, 0.0
        return step

    def _take(self, offer: Offer, now: float) -> bool:
        run = offer.run
        held = self._steps.get(run.key)
        if held is not None:
            if held.phase is OFFERED:
                return False  # if two offers crossed and both were accepted, nobody would hold it
            if self._absorbs(held, run, now):
                return True
        step = self._receive(run, now - offer.queued_s)
        assert step is not None and step.movable
        step.moves = offer.moves
        if not self.scheduler.accepts(step, now):
            if step.chat is not None:
                self._chats.forget(step.chat)
            return False
        self._steps[run.key] = step
        self.scheduler.enqueue(step, now)
        return True

    def _requeue(self, step: HeldJob, peer: str, now: float) -> None:
        self._counters["moves_declined"] += 1
        self.mover.loads.pop(peer, None)  # or the same offer would be made again at once
        step.phase = QUEUED
        self.scheduler.enqueue(step, now)

    def _withdraw(self, step: HeldJob, now: float) -> None:
        del self._steps[step.key]
        if step.phase is FINISHED:
            del self._finished[step]
            for blocked in self._backpressure.drop(step) if step.large_bytes else ():
                blocked.phase = QUEUED
                self.scheduler.enqueue(blocked, now)
            return
        self._give_back(step)
        if step.phase is QUEUED:
            self.scheduler.remove(step, now)
        elif step.phase is BLOCKED:
            self._backpressure.withdraw(step)
        elif step.phase is OFFERED:
            del self.mover.open[step.move]
        else:
            self._outbox.append(AbortJob(step.run))
            self._ended(step, None, now)

    def _ended(self, step: HeldJob, result: Result | None, now: float) -> None:
        if step in self._slotless:
            self._slotless.remove(step)
        else:
            self.scheduler.finished(step, result, now)

    def _return(self, step: HeldJob, now: float) -> None:
        self._withdraw(step, now)
        self._counters["returned"] += 1
        self._tell(step.run, Returned(self.name, step.key, step.run.shard, step.attempt))

    def _give_back(self, step: HeldJob) -> None:
        if step.chat is not None and step.transcript is not None:
            self._chats.give_back(step.chat, step.transcript)

    def _running(self, run: Run) -> HeldJob | None:
        step = self._steps.get(run.key)
        return step if step is not None and step.run is run and step.phase is RUNNING else None

    def step(self, key: str) -> HeldJob | None:
        return self._steps.get(key)

    def steps(self) -> Iterator[HeldJob]:
        return iter(self._steps.values())

    def _tell(self, run: Run, message: Message) -> None:
        self._outbox.append(SendMessage(self._owners.addresses[run.shard], message))

    def _show_from(self, step: HeldJob, position: Position) -> None:
        text = step.text or LiveText()
        position, deltas = text.read(position)
        for delta in deltas or (None,):
            (offset, digest), is_oldest = position, position == text.start
            self._show(step.run, Tokens(step.key, step.attempt, offset, delta, digest, is_oldest))
            position = after(position, delta or "")

    def _show(self, run: Run, tokens: Tokens) -> None:
        self._outbox.append(SendText(self._owners.addresses[run.shard], tokens))

    def _send_result(self, step: HeldJob, now: float) -> None:
        run = step.run
        step.since_s, step.told_epoch = now, self._owners.epochs[run.shard]
        fence, call = fence_of(run), run.fingerprint
        age_ms = int((now - step.finished_s) * 1000)
        done = Done(self.name, run.key, run.shard, step.attempt, step.result, fence, call, age_ms)
        self._tell(run, done)

    # The scheduler's decisions

    def _advance(self, now: float) -> None:
        if not (self.serving or self.stateless_only):
            return
        scheduler, outbox = self.scheduler, self._outbox
        unleased: tuple[HeldJob, ...] = ()
        while (job := scheduler.next_job(now)) is not None:
            step: HeldJob = job  # type: ignore[assignment]
            assert step.phase is QUEUED
            if self.stateless_only and fence_of(step.run):  # It must not wait in a slot.
                scheduler.finished(step, None, now)
                unleased += (step,)
                continue
            if self._backpressure.blocked and self._backpressure.block(step):
                self._counters["steps_blocked"] += 1
                step.phase = BLOCKED
                scheduler.finished(step, None, now)
                continue
            step.phase, step.since_s = RUNNING, now
            messages = _NO_MESSAGES if step.transcript is None else step.transcript.messages
            start = StartJob(step.run, messages, step.engine_priority)
            if step.interruptible or step.made_tokens:
                _prepare_to_move(step, start)
            outbox.append(start)
        for step in unleased:
            scheduler.enqueue(step, now)
        if orders := scheduler.orders(now):
            self._obey(orders)
        peers = self.mover.loads
        if peers and not self.draining and (offers := scheduler.offers(peers, now)):
            self._offer(offers, now)
        wake_s = scheduler.wake_s
        if wake_s is not None and (self._alarm_s is None or wake_s < self._alarm_s):
            self._alarm_s = wake_s
            outbox.append(SetAlarm(self.name, wake_s))

    def _offer(self, offers: Sequence[tuple[Job, str]], now: float) -> None:
        """The offer of a step that may not move is declined on the spot."""
        for job, peer in offers:
            step = cast(HeldJob, job)
            assert step.phase in (QUEUED, RUNNING)
            if step.phase is RUNNING:
                self._outbox.append(InterruptJob(step.run))
            elif step.movable:
                offer = self.mover.offer(step, peer, self._owners, now)
                self._outbox.append(SendMessage(self.mover.addresses[peer], offer))
            else:
                self._requeue(step, peer, now)
        if not all(job.movable for job, _ in offers):
            self._advance(now)

    def _obey(self, orders: Sequence[CacheOrder]) -> None:
        if retention := [order for order in orders if not isinstance(order, Warm)]:
            self._outbox.append(Retain(self.name, retention))
        for order in orders:
            if isinstance(order, Warm):
                self._counters["warmings"] += 1
                self._outbox.append(StartWarm(self.name, order, self._chats.warming_prompt(order)))
            elif isinstance(order, Evict):
                self._chats.forget_idle(order.chat)

    def check_invariants(self) -> None:
        steps = list(self.steps())
        assert all(self._steps[step.key] is step for step in steps)
        assert all(step.attempt >= step.run.attempt for step in steps)
        assert set(self._finished) == {step for step in steps if step.phase is FINISHED}
        assert self._slotless <= {step for step in steps if step.phase is RUNNING}
        offered = {step.move: step for step in steps if step.phase is OFFERED}
        assert {move: step for move, (step, _) in self.mover.open.items()} == offered
        assert all(step.movable for step in offered.values())
        assert self.mover.loads.keys() <= self.mover.addresses.keys()
        in_use = [s.transcript for s in steps if s.transcript is not None and s.phase != FINISHED]
        assert len({id(transcript) for transcript in in_use}) == len(in_use)
        self._chats.check_invariants()


def _prepare_to_move(step: HeldJob, start: StartJob) -> None:
    run, work = step.run, step.run.work
    assert isinstance(work, ChatDelta)
    is_plain = not (work.verbatim or work.suspicion) and run.timeout_s is None
    start.interruptible = step.interruptible and step.movable and is_plain
    if work.begun and step.text is None:
        step.text = LiveText()
        step.text.append(work.begun.text)
