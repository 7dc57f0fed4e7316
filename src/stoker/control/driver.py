"""Performs a controller's effects on one model server, and watches its health."""

import asyncio
import logging
import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from math import inf

import msgspec
from msgspec.structs import replace

from stoker.context import NodeContext
from stoker.control.blame import (
    CLEAN,
    SUSPECT_CRASHES,
    Trials,
    aborted,
    after_crash,
    crashed,
    excused,
    verdict,
    wait_s,
)
from stoker.control.chats import cut_text
from stoker.control.continuing import check_exact, go_on, may_be_interrupted
from stoker.control.controller import Controller
from stoker.control.effects import StartJob, StartWarm
from stoker.control.executors import (
    Completion,
    ContinuingEngine,
    ListedTokens,
    ModelServer,
    RemoteEngine,
    TokenEngine,
)
from stoker.control.request import SentRequest
from stoker.control.soundness import BUSY_TRIES, Complete, Soundness, when_admitted
from stoker.control.stalls import HUNG_S, OVERDUE_S, STUCK_S, Silence, StallDetector
from stoker.control.switchboard import Switchboard
from stoker.policy.interface import Warm
from stoker.protocol import stored
from stoker.protocol.deltas import Delta
from stoker.protocol.moves import COPY_ATTEMPT
from stoker.protocol.outcomes import OK, Failure, Result, Retry, Suspicion, failed
from stoker.protocol.steps import BegunReply, ChatDelta, Run

log = logging.getLogger(__name__)

PROBE_S = 1.0
"""How often an engine is probed while it is down, or has requests and finishes none."""
IDLE_PROBE_S = 5.0
FAILURE_PROBE_S = 0.1
"""The least time between probes, however many requests fail."""
FLOWING_S = 5.0
"""A stream that had a piece so lately is left to finish on a server that fails its probes."""
WARM_TIMEOUT_S = 120.0
IDLE_SIGN_S = 60.0
"""How long a stuck server that has no requests left may take over a sign of work."""
COUNTS, COUNT_TIMEOUT_S = 3, 6.0
COPIES_MIN, SLOTS_PER_COPY = 2, 8
"""These limit new copies, so that a burst of long requests does not double the load."""
COPY_PAUSES_S = (1.0, 2.0, 4.0, 8.0)
"""Between the tries of a copy that fails. Together they are shorter than the wait for the next."""
NOTE_PAUSES_S = (0.01, 0.02, 0.04, 0.08, 0.15, 0.3, 0.6, 1.0)
"""Between questions to a host whether an attempt is in the ledger. Then it is made regardless."""
STAY_S = (2.0, 6.0)
"""A server that came back for want of peers stays a random time, or all would leave together."""
WARNING_S = 60.0
"""How long a request that hung is still reported."""
_LIMITED = ("Unauthorized", "EngineError", "NoPrivateCache")
"""These failures are free only so many times."""
_NUMBERS = re.compile(r"\d+")


class EngineDriver:
    """`flush` performs what the controller asked for; `changed` tells of a change in health."""

    def __init__(
        self,
        name: str,
        engine: ModelServer,
        board: Switchboard,
        tasks: asyncio.TaskGroup,
        flush: Callable[[], None],
        flush_soon: Callable[[], None],
        changed: Callable[[str], None],
        ctx: NodeContext,
    ) -> None:
        self.engine = engine
        self._remote = engine if isinstance(engine, RemoteEngine) else None
        self._by_tokens = engine if isinstance(engine, TokenEngine) else None
        self._continuing = engine if isinstance(engine, ContinuingEngine) else None
        self._name = name
        self._board = board
        self._tasks = tasks
        self._flush, self._flush_soon = flush, flush_soon
        self._changed = changed
        self._errors = ctx.errors
        self._rng, self._tick_s = ctx.rng, ctx.tick_s
        self._warnings, self._topic = ctx.warnings, f"engine {name}"
        self._now = asyncio.get_running_loop().time
        self._requests: dict[str, SentRequest] = {}
        """Oldest first."""
        self._watched: dict[str, SentRequest] = {}
        """The requests that have a suspicion. Each tick takes out the ones that have ended."""
        self._trials = Trials()
        self._tried_s = -inf
        """When the engine last went down with a suspect."""
        self._doubted = asyncio.Event()
        self._stalls = StallDetector()
        self._soundness: Soundness | None = None
        if self._remote is not None:
            self._soundness = Soundness(self._remote, self._load, self._has_peers)
        self._sign: asyncio.Task[None] | None = None
        self._count: asyncio.Task[None] | None = None
        self._up = False
        self._finishing = False
        """It would be down, but its streams still flow, as when it shuts down gracefully."""
        self._warming = 0
        """How many slices and refreshes the server owes a reply."""
        self._probed_s = self._stays_until_s = self._hung_s = -inf

    def _load(self) -> tuple[int, int]:
        sent = sum(each.sent for each in self._requests.values())
        return sent, self._board.controllers[self._name].instance.slots

    def _has_peers(self) -> bool:
        controller = self._board.controllers.get(self._name)
        return controller is not None and bool(controller.mover.addresses)

    # Requests

    def start(self, start: StartJob) -> None:
        run, prompt = start.run, start.run.work
        assert isinstance(prompt, ChatDelta)
        completion = Completion(
            prompt.chat, start.messages, prompt.options, start.priority, prompt.cache_salt,
            run.timeout_s, None, prompt.salt_optional, verbatim=prompt.verbatim,
            may_move=run.tries == 1 and bool(self._board.controllers[self._name].mover.loads),
        )  # fmt: skip
        is_listed = bool(start.interruptible or prompt.begun) and self._can_interrupt(prompt)
        if is_listed:
            completion = replace(completion, listed=ListedTokens())
        if prompt.stream or is_listed or prompt.begun:
            completion = self._with_listeners(completion, run)
        suspicion, now = prompt.suspicion or CLEAN, self._now()
        reply: Awaitable[Result]
        if self._has_hung(run, 0.0):
            reply, sent_s = asyncio.sleep(0, self._hung()), now
        elif self._finishing:
            refusal = failed("EngineDown", f"{self._name} takes no new requests", Retry.FREE)
            refusal.timing.attempts = 0
            reply, sent_s = asyncio.sleep(0, refusal), inf
        elif suspicion.crashes and self._soundness and self._soundness.is_out(now):
            # It might crash the engine again before any canary had shown that it was back.
            reply, sent_s = asyncio.sleep(0, self._held_back()), inf
        elif suspicion.crashes < SUSPECT_CRASHES:
            complete: Complete = self.engine.complete
            if run.attempt == COPY_ATTEMPT:
                complete = self._complete_copy
            elif prompt.begun is not None:
                complete = partial(self._go_on, run, prompt.begun)
            elif prompt.suspicion is not None:
                complete = partial(self._complete_once_noted, run, complete)
            reply, sent_s = complete(completion), now
            self._stalls.on_sent(now)
        elif guilty := verdict(suspicion):
            reply, sent_s = asyncio.sleep(0, guilty), now
        else:
            reply, sent_s = self._try_suspect(run, completion), inf
        if not isinstance(reply, asyncio.Future):
            reply = asyncio.ensure_future(reply)
        reply.add_done_callback(partial(self._on_reply, run))
        request = SentRequest(run, completion, reply, suspicion, now, sent_s, Silence(sent_s))
        self._requests[run.key], request.heard = request, prompt.begun is not None
        if prompt.suspicion is not None:
            self._watched[run.key] = request
            self._tell_if_lost(request, now)

    def _with_listeners(self, completion: Completion, run: Run) -> Completion:
        on_text = partial(self._on_text, run)
        return replace(
            completion, on_text=on_text, on_progress=partial(on_text, ""),
            on_reset=partial(self._on_reset, run), is_watched=partial(getattr, run, "watched"),
            owner=self._board.owners.addresses[run.shard],
        )  # fmt: skip

    def abort(self, run: Run) -> None:
        request = self._requests.pop(run.key)
        request.cancel()
        if self._soundness:
            self._soundness.on_abandoned()
        self._stalls.on_withdrawn(run.key, request.silence, self._now())
        if request.silence.copies:
            self._hung_s = self._now()
            self._stalls.on_lost(request.silence, self._hung_s)

    def interrupt(self, run: Run) -> None:
        request = self._requests.get(run.key)
        if request is None or request.run is not run or request.withheld is not None:
            return
        if (listed := request.completion.listed) is None or listed.ended:
            return
        if text := self._board.controllers[self._name].plain_text(run):
            request.withheld, listed = [], replace(listed, tokens=listed.tokens[:])
            self._tasks.create_task(self._interrupt(request, request.withheld, text, listed))

    async def _interrupt(
        self, request: SentRequest, withheld: list[Delta], text: str, listed: ListedTokens
    ) -> None:
        """The request runs on until its text is known to be exact, so a failure loses nothing."""
        assert self._continuing is not None
        run, begun = request.run, None
        try:
            begun = await check_exact(self._continuing, request.completion, text, listed)
        except Exception:
            self._errors.report(f"moving a reply from {self._name}", "it stays there")
        if self._requests.get(run.key) is not request or request.withheld is not withheld:
            return
        if begun is None or request.reply.done() or request.checked or request.peers:
            self._board.counters["replies_inexact"] += begun is None
            self._pass_on_withheld(request)
        else:
            self.abort(run)
            self._board.controllers[self._name].on_interrupted(run, begun, self._now())
        self._flush()

    def _pass_on_withheld(self, request: SentRequest) -> None:
        withheld, request.withheld = request.withheld or (), None
        for delta in withheld:
            self._board.controllers[self._name].on_text(request.run, delta)

    def _can_interrupt(self, prompt: ChatDelta) -> bool:
        engine, options = None if prompt.files else self._continuing, prompt.options
        return engine is not None and may_be_interrupted(options) and engine.can_interrupt(options)

    async def _go_on(self, run: Run, begun: BegunReply, whole: Completion) -> Result:
        if self._continuing and (result := await go_on(self._continuing, whole, begun)):
            return result
        self._board.counters["replies_begun_anew"] += 1
        self._on_reset(run)
        if whole.listed:
            whole.listed.earlier, whole.listed.ended = [], False
        return await self.engine.complete(whole)

    def stop(self) -> None:
        while self._requests:
            self._requests.popitem()[1].cancel()

    def warm(self, start: StartWarm) -> None:
        self._tasks.create_task(self._warm(start))

    async def _try_suspect(self, run: Run, completion: Completion) -> Result:
        request = self._requests[run.key]
        if not await self._has_engine():
            return self._held_back()
        self._board.counters["suspects_tried"] += 1
        request.waited_s = wait_s(request.suspicion, self._rng)
        await asyncio.sleep(request.waited_s)
        async with self._trials.turn(request.suspicion):
            if await self.engine.describe() is None or not await self._has_engine(BUSY_TRIES):
                return self._down()
            request.sent_s = request.silence.since_s = self._now()
            self._stalls.on_sent(request.sent_s)
            self._tell_of_watched(request.sent_s)
            complete = partial(when_admitted, self.engine.complete)
            return await self._complete_once_noted(run, complete, completion)

    async def _complete_once_noted(
        self, run: Run, complete: Complete, completion: Completion
    ) -> Result:
        """A request that ends the machine at once would otherwise never be held to account."""
        request = self._requests[run.key]
        noted = request.noted = asyncio.Event()
        for pause_s in NOTE_PAUSES_S:
            self._tell_if_lost(request, self._now())
            self._flush()
            with suppress(TimeoutError):
                await asyncio.wait_for(noted.wait(), pause_s)
                break
        request.noted = None
        return await complete(completion)

    def on_noted(self, key: str) -> None:
        if (request := self._requests.get(key)) and request.noted:
            request.noted.set()

    async def _has_engine(self, tries: int = 1) -> bool:
        return self._soundness is None or await self._soundness.has_engine(tries)

    def _held_back(self) -> Result:
        trouble = self._soundness and self._soundness.trouble
        result = failed("EngineError", f"{self._name} {trouble or 'fails a canary'}", Retry.COUNTED)
        result.unsound, result.timing.attempts = True, 0
        return result

    def _tell_of_watched(self, now: float) -> None:
        self._watched = {k: r for k, r in self._watched.items() if self._requests.get(k) is r}
        for request in self._watched.values():
            self._tell_if_lost(request, now)
        self._flush()

    def _tell_if_lost(self, request: SentRequest, now: float) -> None:
        """A suspect that waits during another's trial is neither blamed nor cleared."""
        if_lost = request.suspicion
        if request.sent_s <= now:
            if_lost = after_crash(if_lost, request.waited_s, now - request.sent_s + self._tick_s)
        elif not self._trials.running:
            return
        self._board.controllers[self._name].on_trial(request.run, if_lost, bool(request.noted))

    async def _complete_copy(self, completion: Completion) -> Result:
        """No host retries a copy, and one that failed would pass for one that hangs too."""
        for pause_s in COPY_PAUSES_S:
            result = await self.engine.complete(completion)
            if result.status is OK or result.retry is Retry.NEVER or result.suspicion is not None:
                return result
            await asyncio.sleep(pause_s)
        return await self.engine.complete(completion)

    def _on_reply(self, run: Run, reply: asyncio.Future[Result]) -> None:
        request = self._requests.get(run.key)
        if request is None or reply.cancelled():
            return
        try:
            result = self._result_of(reply)
            if reply is request.copy and result.status is OK:
                self._hung_s, request.silence.since_s = self._now(), request.silence.copied_s
                request.heard = False
            elif reply is not request.reply or self._waits_for_check(request, result):
                return
            del self._requests[run.key]
            if request.copy is not None:
                request.cancel()
            self._finish(request, result)
        except Exception as error:
            self._tasks.create_task(_fail_node(error))

    def _result_of(self, reply: asyncio.Future[Result]) -> Result:
        """An error in one request fails that attempt, or it would go on to down every server."""
        try:
            return reply.result()
        except Exception:
            self._errors.report(f"a request to {self._name}", "that attempt failed")
            return failed(
                "EngineError", "Stoker failed to serve it: see the node's log", Retry.FREE
            )

    def _waits_for_check(self, request: SentRequest, result: Result) -> bool:
        """A failure gives up its slot meanwhile, so that bad requests hold up no others."""
        if result.status is OK or request.checked or not (soundness := self._soundness):
            return False
        if request.sent_s == inf or not soundness.on_failure(result):
            return False
        took_s, request.checked = self._now() - request.sent_s, True
        request.reply = soundness.judge(result, took_s)
        request.reply.add_done_callback(partial(self._on_reply, request.run))
        self._board.controllers[self._name].free_slot(request.run, self._now())
        self._flush()
        return True

    def _finish(self, request: SentRequest, result: Result) -> None:
        now, controller = self._now(), self._board.controllers[self._name]
        if request.withheld:
            self._pass_on_withheld(request)
        if result.status is OK:
            self._stalls.on_output(request.silence, bool(self._requests), now)
            if self._soundness:
                self._soundness.on_reply(request.sent_s, now)
        else:
            result = self._on_failure(request, result, controller, now)
        watched = request.completion.on_text or request.run.attempt == COPY_ATTEMPT
        if (watched and not request.heard) if result.status is OK else request.heard:
            controller.on_text_withdrawn(request.run)
        controller.on_finished(request.run, result, now)
        self._flush()

    def _on_failure(
        self, request: SentRequest, result: Result, controller: Controller, now: float
    ) -> Result:
        kind = msgspec.json.decode(result.value, type=Failure).kind
        if kind != "Timeout" and not self._requests:
            self._stalls.on_idle()
        if self._remote is not None and self._up:
            self._choose_part(controller, now)
        if result.retry is Retry.FREE or result.unsound:
            self._doubted.set()
        if (soundness := self._soundness) and soundness.is_out(now) and request.sent_s <= now:
            result.unsound |= result.suspicion is not None
            if result.unsound:
                fell, result.suspicion = soundness.fell_with(request.sent_s), None
                return self._judge(request, result, now) if fell else result
        if soundness and soundness.turns_all_away and result.unsound and request.sent_s <= now:
            return self._judge(request, result, now)
        if result.retry is Retry.FREE:
            if result.suspicion is not None:
                return self._judge(request, result, now)
            if kind in _LIMITED:
                return aborted(result, request.suspicion)
        return result

    def _judge(self, request: SentRequest, result: Result, now: float) -> Result:
        if request.sent_s <= now:
            if request.waited_s:
                self._tried_s = now
            return crashed(result, request.suspicion, request.waited_s, now - request.sent_s)
        if self._tried_s >= request.began_s:  # Or two that both crash it would clear each other.
            result.suspicion = request.suspicion
            return result
        return excused(result, request.suspicion)

    def _down(self) -> Result:
        result = failed("EngineDown", f"{self._name} stopped answering", Retry.FREE)
        result.suspicion = Suspicion(crashes=1)
        return result

    def _on_text(self, run: Run, text: Delta) -> None:
        is_first = True
        if (request := self._requests.get(run.key)) is not None:
            self._stalls.on_output(request.silence, True, self._now())
            if text == "":
                return
            is_first, request.heard = not request.heard, True
            if request.copy is not None:  # If that ended first, it would cut this stream.
                request.copy.cancel()
                request.copy = None
            if request.withheld is not None:
                return request.withheld.append(text)
        if text != "":
            self._board.controllers[self._name].on_text(run, text)
            if run.watched:
                (self._flush if is_first else self._flush_soon)()

    def _on_reset(self, run: Run) -> None:
        if request := self._requests.get(run.key):
            request.withheld = None
        self._board.controllers[self._name].on_text_withdrawn(run)
        self._flush()

    async def _warm(self, start: StartWarm) -> None:
        controller, prompt, began_s = self._board.controllers[self._name], start.prompt, self._now()
        if prompt is None:
            result = failed("Forgotten", "the chat is no longer here")
        else:
            # Where a call's request would be copied, this one is given up, and the call goes whole.
            timeout_s = min(self._stalls.late_after_s(began_s), WARM_TIMEOUT_S)
            completion = Completion(
                prompt.chat, prompt.messages, prompt.options, start.order.engine_priority,
                prompt.cache_salt, timeout_s, None, prompt.salt_optional, warming=True,
            )  # fmt: skip
            self._warming += 1
            self._stalls.on_sent(began_s)
            result = await self._complete_cut(completion, start.order)
            self._warming -= 1
            if not (self._warming or self._requests):
                self._stalls.on_idle()
        now = self._now()
        if result.status is OK:
            self._stalls.on_sign(now)
        result.timing.service_s = now - began_s
        controller.on_warmed(start.order, result, now)
        self._flush()

    async def _complete_cut(self, completion: Completion, order: Warm) -> Result:
        if cut := order.cut:
            engine, digest = self._by_tokens, order.transcript.digests[len(completion.messages)]
            if engine and (result := await engine.prefill(completion, digest, cut.tokens)):
                return result
            completion = replace(completion, messages=cut_text(completion.messages, cut.size))
        return await self.engine.complete(completion)

    # Health

    def tick(self, now: float) -> None:
        """A reply is proof of health, but does not show what model or release made it."""
        controller = self._board.controllers.get(self._name)
        if self._watched:
            self._tell_of_watched(now)
        idle = self._up and not self._requests
        quiet_s = now - max(self._probed_s, self._stalls.answered_s)
        expired = self._remote is not None and now - self._probed_s >= IDLE_PROBE_S
        if expired or quiet_s >= (IDLE_PROBE_S if idle else PROBE_S):
            self._doubted.set()
        if self._remote is not None:
            overdue = []
            if self._up and controller is not None:
                overdue = self._look_for_stalls(self._remote, controller, now)
                self._copy_blocked(controller)
                self._choose_part(controller, now)
            self._warn(self._remote, overdue, now)

    async def watch(self) -> None:
        if self._soundness:
            self._soundness.start(self._tasks)
        while True:
            self._doubted.clear()
            self._probed_s = self._now()
            await self._probe(self._probed_s)
            await asyncio.sleep(FAILURE_PROBE_S)
            await self._doubted.wait()

    async def _probe(self, began_s: float) -> None:
        instance = await self.engine.describe()
        if instance and not self._up and self._soundness and not await self._soundness.may_begin():
            instance = None
        controller = old = self._board.controllers.get(self._name)
        up = instance is not None or self._stalls.answered_s > began_s
        unresponsive = self._remote is not None and self._remote.unresponsive
        if not up and unresponsive and self._requests:
            up = self._stalls.excuses_probe(self._now())
        elif not up and self._remote is not None and self._remote.answering:
            up = self._up and bool(self._requests)  # If it has died, they will show it.
        self._finishing = instance is None and self._is_finishing()
        up |= self._finishing
        if instance is not None:
            stored.encode(instance)  # If it cannot be enrolled, this driver ends, and not the node.
            controller = self._board.equip(instance, self._now())
            self._flush()
        if controller is not None and (self._up != up or controller is not old):
            controller.serving = self._up = up
            if not up:
                self._give_up_requests()
            self._changed(self._name)
        if not up:
            self._stalls.on_down(unresponsive)

    def _is_finishing(self) -> bool:
        remote, since_s = self._remote, self._now() - FLOWING_S
        if remote is None or remote.unresponsive or remote.answering or not self._up:
            return False
        return any(r.heard and r.silence.since_s > since_s for r in self._requests.values())

    def _give_up_requests(self) -> None:
        """Their connections may stay silent long after the engine is back. A host that is cut off
        too would never recall them."""
        for request in sorted(self._requests.values(), key=lambda request: request.sent_s):
            self._end(request, self._down())

    def _end(self, request: SentRequest, failure: Result) -> None:
        if self._requests.get(key := request.run.key) is request:
            self._requests.pop(key).cancel()
            self._stalls.on_withdrawn(key, request.silence, self._now())
            self._finish(request, failure)

    def _has_hung(self, run: Run, silent_s: float) -> bool:
        return run.timeout_s is None and self._stalls.has_hung(run.key, silent_s)

    def _hung(self) -> Result:
        """Its copies were its retries."""
        said = f"no reply in {HUNG_S / 3600:g} hours. To wait longer, give the call a `timeout`"
        return failed("Timeout", f"{self._name}: {said}", Retry.NEVER)

    def _choose_part(self, controller: Controller, now: float) -> None:
        """Leave the work to peers while the server is stuck, unsound or refuses it, if it has any.

        Hosts send a stuck server's steps elsewhere, and leave it those of one that only refuses.
        """
        assert self._remote is not None and self._soundness is not None
        stuck = self._stalls.stuck(now)
        shunned = self._finishing or self._remote.shunned(now) or self._soundness.ejected(now)
        was = controller.serving, controller.refusing
        if not (stuck or shunned) and was == (True, False):
            return
        peers = controller.mover.loads.values()
        if not peers and was != (True, False):
            self._stays_until_s = now + self._rng.uniform(*STAY_S)
        may_leave = bool(peers) and now >= self._stays_until_s
        if stuck and controller.serving and not self._stalls.benched(now):
            # In a fleet that is full of long requests, every server is silent.
            stuck = any(not load.queued for load in peers)
        controller.serving, controller.refusing = not (stuck and may_leave), shunned and may_leave
        controller.unsound = controller.refusing and self._soundness.is_broken
        if was != (controller.serving, controller.refusing):
            self._changed(self._name)

    def _look_for_stalls(
        self, remote: RemoteEngine, controller: Controller, now: float
    ) -> list[SentRequest]:
        """Returns the requests that are overdue."""
        stalls, requests = self._stalls, self._requests
        if stalls.wants_sign(bool(requests or self._warming), now) and self._sign is None:
            self._sign = self._tasks.create_task(self._ask_for_sign(remote))
        oldest = next(iter(requests.values()), None)
        if oldest is None or now - oldest.began_s < OVERDUE_S:
            return []
        if stalls.gives_up(oldest.began_s, now):
            self._give_up_requests()
        for request in list(requests.values()):
            if self._has_hung(request.run, now - request.silence.since_s):
                self._end(request, self._hung())
        late_after_s = stalls.late_after_s(now)
        late = [each for each in requests.values() if now - each.silence.since_s >= late_after_s]
        if self._count is None and any(stalls.wants_count(each.silence, now) for each in late):
            self._count = self._tasks.create_task(self._count_requests(remote))
        overdue = [each for each in late if stalls.overdue(each.silence, now)]
        if controller.serving:
            most = max(COPIES_MIN, controller.instance.slots // SLOTS_PER_COPY)
            fresh = sum(now - each.silence.copied_s < late_after_s for each in overdue)
            due = [each for each in overdue if each.may_be_copied and stalls.due(each.silence, now)]
            for request in sorted(due, key=lambda each: each.silence.copies)[
                : max(most - fresh, 0)
            ]:
                self._copy(request, controller, now)
        return overdue

    def _copy_blocked(self, controller: Controller) -> None:
        """The newest requests are the ones that wait behind those that were abandoned."""
        if self._soundness and (count := self._soundness.blocked):
            for request in list(self._requests.values())[-count:]:
                is_due = request.may_be_copied and not (request.peers or request.heard)
                if is_due and (peer := controller.copy(request.run, ())):
                    request.peers = (peer,)

    async def _ask_for_sign(self, remote: RemoteEngine) -> None:
        try:
            async with asyncio.timeout(STUCK_S if self._requests else IDLE_SIGN_S):
                while not await remote.shows_work():  # noqa: ASYNC110
                    await asyncio.sleep(PROBE_S)
        except TimeoutError:
            self._board.counters["signs_missed"] += 1
        else:
            self._stalls.on_sign(self._now())
        finally:
            self._sign = None

    async def _count_requests(self, remote: RemoteEngine) -> None:
        """A count can be short by a request that is on its way, so one good count is enough."""
        all_held = False
        with suppress(TimeoutError):
            async with asyncio.timeout(COUNT_TIMEOUT_S):
                for _ in range(COUNTS):
                    held = await remote.active_requests()
                    if all_held := held is not None and held >= self._load()[0]:
                        break
        self._stalls.on_count(all_held, self._now())
        self._count = None

    def _copy(self, request: SentRequest, controller: Controller, now: float) -> None:
        """Send a copy to each peer once, since the server may be to blame, and then to this one."""
        silence = request.silence
        if peer := controller.copy(request.run, request.peers):
            request.peers += (peer,)
        elif self._stalls.silent(now):
            return
        else:
            if request.copy is not None:
                request.copy.cancel()
            completion = replace(request.completion, on_text=None, on_progress=None, on_reset=None)
            request.copy = asyncio.ensure_future(self._complete_copy(completion))
            request.copy.add_done_callback(partial(self._on_reply, request.run))
        if silence.copies and not self._stalls.silent(now):
            controller.free_slot(request.run, now)
        silence.copies, silence.copied_s = silence.copies + 1, now
        self._board.counters["requests_copied"] += 1

    def _warn(self, remote: RemoteEngine, overdue: list[SentRequest], now: float) -> None:
        trouble = "" if self._up and remote.unresponsive else remote.trouble(now)
        unsound = self._soundness.trouble if self._soundness else ""
        if trouble := trouble or unsound or self._stall_in_words(overdue, now):
            warning = f"The model server {self._name} {trouble}"
            if _NUMBERS.sub("", warning) != _NUMBERS.sub("", self._warnings.get(self._topic, "")):
                log.warning("%s", warning)
            self._warnings[self._topic] = warning
        else:
            self._warnings.pop(self._topic, None)

    def _stall_in_words(self, overdue: list[SentRequest], now: float) -> str:
        if self._stalls.stuck(now):
            left = not self._board.controllers[self._name].serving
            more = " Its work goes to other servers." if left else ""
            return f"shows no sign of work, so it may be hung.{more}"
        if overdue:
            longest_s = now - min(request.silence.since_s for request in overdue)
            return (
                f"has been silent on {len(overdue)} of its requests, for up to {longest_s:.0f} s. "
                "They may be hung, so they are also being sent again."
            )
        if now - self._hung_s < WARNING_S:
            return "seems to have hung on a request in the last minute, which was sent again."
        return ""


async def _fail_node(error: Exception) -> None:
    """The loop only logs what a callback raises, and the step would be held for ever."""
    raise error
