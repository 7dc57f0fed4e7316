"""Every instance of the rig on one node: the real local controllers, in front of stand-ins."""

import asyncio
from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

from msgspec.structs import replace

from stoker.bench.kit import MODEL_POOL, Kit, instance_index, model_name, sandbox_name
from stoker.bench.planning.layout import model_specs
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.rig.chats import BlankMessage
from stoker.bench.rig.steps import RigStep
from stoker.config import SANDBOX_POOL
from stoker.control.effects import InterruptJob, Retain, SendMessage, SetAlarm, StartJob, StartWarm
from stoker.control.held import begun_of
from stoker.control.switchboard import Switchboard
from stoker.membership import EnrolledNode
from stoker.policy.interface import Rank, Scheduler
from stoker.protocol.messages import Message
from stoker.protocol.outcomes import OK, Result, Timing, failed
from stoker.protocol.signals import Instance
from stoker.protocol.steps import BegunReply, Run
from stoker.standins.core import DECODING, FINISHED, EngineRequest
from stoker.standins.engine import Tokenizer
from stoker.standins.runner import CoreDriver
from stoker.standins.spec import CONTINUED
from stoker.standins.tiers import Tier

NODE = "instances-0"
"""In the rig, each node's name is also its address."""
_PEER_MESSAGE_S = 0.0003
"""Other messages take no time. An offer does, so that one which is declined for ever cannot stop
the clock."""
_TRIP_SIGMA = 0.9
"""A busy process makes some trips several times as long as most."""


class Instances:
    def __init__(
        self,
        plan: WorkPlan,
        kit: Kit,
        shared: Tier | None,
        shards: int,
        scheduler_for: Callable[[Instance], Scheduler],
    ) -> None:
        self.board = Switchboard(NODE, "", shards, scheduler_for, Counter())
        self.steps: dict[str, RigStep] = {}
        """Those that hosts have sent, by key. A stand-in learns its task here."""
        self.listeners: dict[str, Callable[[Message], None]] = {}
        """The other nodes, by address."""
        self.runners: dict[str, CoreDriver] = {}
        self._kit = kit
        self._way_s, self._rng = plan.scenario.cluster.engine_trip_ms / 2000, Random(0)
        self._tokenizers: dict[str, Tokenizer] = {}
        self._loop = loop = asyncio.get_running_loop()
        self._alarms: dict[str, asyncio.TimerHandle] = {}
        described, sandboxes = [], plan.scenario.sandboxes
        for index, spec in enumerate(model_specs(plan, 1.0)):
            name, sizes = model_name(index), (spec.slots, spec.cache_tokens, spec.block_tokens)
            self.runners[name] = CoreDriver(
                name, spec, loop.time, kit.wall, kit.record_model, shared
            )
            self._tokenizers[name], tier = Tokenizer(spec), spec.host_blocks * spec.block_tokens
            instance = Instance(name, MODEL_POOL, *sizes, spec.takes_hints, tier)
            described.append(replace(instance, store_tokens=plan.scenario.models.store_tokens))
        for index in range(sandboxes.instances):
            described.append(Instance(sandbox_name(index), SANDBOX_POOL, sandboxes.slots))
        for instance in described:
            self.board.equip(instance, loop.time()).serving = True
        self.member = EnrolledNode(NODE, "instances", NODE, "", tuple(described))

    def receive(self, sender: str, message: Message) -> None:
        self.board.on_message(sender, message, self._loop.time())
        self._flush()

    def tick(self) -> None:
        self.board.survey(self.board.controllers, now := self._loop.time())
        self.board.report(now)
        self._flush()

    def _flush(self) -> None:
        outbox = self.board.outbox
        while outbox:
            effect = outbox.popleft()
            if type(effect) is SendMessage and effect.address == NODE:
                self._loop.call_later(_PEER_MESSAGE_S, self.receive, NODE, effect.message)
            elif type(effect) is SendMessage:
                self.listeners[effect.address](effect.message)
            elif type(effect) is StartJob:
                self._start(effect)
            elif type(effect) is InterruptJob:
                self._loop.call_soon(self._interrupt, effect.run)
            elif type(effect) is StartWarm:
                self._warm(effect)
            elif type(effect) is Retain:
                self._retain(effect)
            elif type(effect) is SetAlarm:
                self._set_alarm(effect)
            else:
                raise AssertionError(f"the rig cannot perform {effect}")

    def _start(self, start: StartJob) -> None:
        run, kit = start.run, self._kit
        step = self.steps[run.key]
        plan = step.plan
        if step.chat is None:
            run_s = plan.warm_s * kit.setup.slow_sandboxes.get(run.instance, 1.0)
            moved = step.stateful and step.workspace not in (None, run.instance)
            restore_s = kit.setup.restore_s if moved else 0.0
            started_at = kit.wall() + restore_s
            kit.recorder.starts.add(step.number, instance_index(run.instance), 0, started_at)
            self._loop.call_later(restore_s + run_s, self._ran, run, started_at, run_s)
        else:
            made = len(begun.tokens) if (begun := begun_of(run)) else 0
            sizes = plan.prompt_tokens + made, plan.tokens - made
            step.request = EngineRequest(step.reply.names, *sizes, start.priority, step.chat)
            step.request.tag, step.spec = f"{step.number:x}", self.runners[run.instance].spec
            step.request.tag += CONTINUED * bool(made)
            self._submit(run.instance, step.request, partial(self._answered, run, step))

    def _interrupt(self, run: Run) -> None:
        step, runner, now = self.steps[run.key], self.runners[run.instance], self._loop.time()
        runner.core.advance(now)
        if (request := step.request).phase is DECODING:
            length = request.prompt_tokens + runner.core.decoded_tokens(request, now)
            if length < request.total_tokens:
                runner.leave(request)
                step.earlier.append((request, step.spec))
                prompt_tokens = step.plan.prompt_tokens
                begun = BegunReply("", [0] * (length - prompt_tokens), prompt_tokens)
                self.board.controllers[run.instance].on_interrupted(run, begun, now)
                self._flush()

    def _submit(self, instance: str, request: EngineRequest, finished: Callable[[], None]) -> None:
        def arrive() -> None:
            self.runners[instance].watch(request, FINISHED, answer)
            self.runners[instance].submit(request)

        def answer() -> None:
            if self._way_s:
                self._loop.call_later(self._one_way_s(), finished)
            else:
                self._loop.call_soon(finished)

        if self._way_s:
            self._loop.call_later(self._one_way_s(), arrive)
        else:
            arrive()

    def _one_way_s(self) -> float:
        return self._way_s * self._rng.lognormvariate(-(_TRIP_SIGMA**2) / 2, _TRIP_SIGMA)

    def _ran(self, run: Run, started_at: float, run_s: float) -> None:
        number, index, at = (
            self.steps[run.key].number,
            instance_index(run.instance),
            self._kit.wall(),
        )
        self._kit.recorder.ends.add(number, index, 0, True, 0, 0, 0.0, run_s, 0.0, started_at, at)
        self._finish(run, Result(OK, b"", Timing()))

    def _answered(self, run: Run, step: RigStep) -> None:
        self._finish(run, _result(step.request, step.reply))

    def _finish(self, run: Run, result: Result) -> None:
        self.board.controllers[run.instance].on_finished(run, result, self._loop.time())
        self._flush()

    def _warm(self, start: StartWarm) -> None:
        order, name = start.order, start.instance
        if start.prompt is None:
            self._loop.call_soon(self._warmed, start, failed("Forgotten", "the chat has left"))
            return
        last = start.prompt.messages[-1]
        assert isinstance(last, BlankMessage)
        spec, tokens, delay_s = self.runners[name].spec, last.end, 0.0
        if order.cut and spec.takes_ids:
            delay_s = self._tokenizers[name].delay_s(order.transcript.digests[-1], tokens)
            tokens = min(tokens, order.cut.tokens)
        elif order.cut:
            tokens = min(tokens, tokens * order.cut.size // order.transcript.sizes[-1] + 1)
        request = EngineRequest(last.names, tokens, 1, order.engine_priority, order.chat)
        request.as_ids = bool(order.cut) and spec.takes_ids
        self._loop.call_later(
            delay_s, self._submit, name, request, lambda: self._warmed(start, _result(request, b""))
        )

    def _warmed(self, start: StartWarm, result: Result) -> None:
        self.board.controllers[start.instance].on_warmed(start.order, result, self._loop.time())
        self._flush()

    def _retain(self, retain: Retain) -> None:
        server = self.runners[retain.instance].core
        for order in retain.orders:
            if isinstance(order, Rank):
                server.rank(order.chat, order.rank)
            else:
                server.release(order.chat)

    def _set_alarm(self, wake: SetAlarm) -> None:
        if earlier := self._alarms.get(wake.instance):
            earlier.cancel()
        self._alarms[wake.instance] = self._loop.call_at(wake.at_s, self._ring, wake.instance)

    def _ring(self, instance: str) -> None:
        self.board.controllers[instance].on_alarm(self._loop.time())
        self._flush()


def _result(request: EngineRequest, value: bytes) -> Result:
    timing = Timing(
        service_s=request.ended_s - request.arrived_s,
        prompt_tokens=request.prompt_tokens,
        cached_tokens=request.cached_tokens,
        output_tokens=request.reply_tokens,
    )
    return Result(OK, value, timing)
