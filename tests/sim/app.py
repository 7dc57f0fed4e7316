"""A small app that uses every kind of future, and reports all that it sees."""

import asyncio
from collections import namedtuple
from contextlib import suppress
from copy import copy
from functools import partial

import msgspec

import stoker
from stoker import sim
from stoker.protocol.outcomes import OutcomeStatus, Retry, failed
from stoker.standins.engine import StandinEngine
from stoker.standins.spec import ModelSpec
from stoker.standins.text import Conversation, instruction, text
from tests.sim.evidence import Begun, Touch

SPEC = ModelSpec(
    slots=2, cache_tokens=4096, block_tokens=8, prefill_tokens_per_s=2000, decode_ms_per_token=40
)
EFFECT_EVERY_S = 0.25
FLAKY_TIMEOUT_S = 0.5
OWN_FAILURES = ("RuntimeError", "Timeout", "Cancelled")

text("", 1)  # Builds the corpus, which takes longer than an agent may.

Parts = namedtuple("Parts", "model work box helper")


class Sampler(StandinEngine):
    """Like a real engine, it never gives the same reply twice, and it can go down."""

    def __init__(self, config, evidence):
        super().__init__(config, SPEC, evidence.now, self.record)
        self.evidence = evidence
        self.outages = 0

    def record(self, record):
        if record.event == "started" and record.tag:
            label, _, timeout = record.tag.partition(" ")
            self.evidence.begun.append(Begun(record.at, label, (), doomed=timeout != "None"))

    async def describe(self):
        return None if self.outages else await super().describe()

    async def complete(self, completion):
        result = None if self.outages else await super().complete(completion)
        if self.outages or result is None:
            return failed("EngineDown", "connection refused", Retry.FREE)
        if result.status is OutcomeStatus.OK:
            reply = msgspec.json.decode(result.value)
            reply["content"] += f"~{self.evidence.serial()}"
            result.value = msgspec.json.encode(reply)
        return result


class Witness:
    """One run of one agent."""

    def __init__(self, evidence, name):
        self.evidence = evidence
        self.name = name
        self.run = f"agent run {evidence.serial()}"
        self.count = 0

    def label(self, kind):
        self.count += 1
        return f"{self.name}/{kind}{self.count}"

    def watch(self, label, future, may_fail=False):
        future.add_done_callback(partial(self._settled, label, may_fail))
        return future

    def _settled(self, label, may_fail, future):
        """A fault may delay a call, but never fail it."""
        outcome = "cancelled" if future.cancelled() else future.exception() or future.result()
        if isinstance(outcome, Exception) and not (may_fail and outcome.kind in OWN_FAILURES):
            self.evidence.expect("spurious_failure", label, outcome, "a value")
        self.saw(label, str(outcome))

    def saw(self, label, outcome):
        self.evidence.resolved_at.setdefault(label, self.evidence.now())
        # A run that its host abandons unwinds as if cancelled, with `replaying` set and no effect.
        if outcome != "cancelled" or not stoker.info().replaying:
            self.evidence.saw(label, outcome, self.run)

    def emit(self, **fields):
        label, emitted = self.label("event"), self.evidence.emitted[stoker.info().session]
        future = stoker.emit({"label": label, **fields})
        future.add_done_callback(lambda _: future.cancelled() or emitted.setdefault(label))


def make_app(evidence, previous=()):
    app = stoker.App("trial", str(len(previous) + 1), previous)
    model = app.model("model")

    def begin(label, inputs, needs=(), flaky=False, slow=False):
        """A body's own value. Each input names the future that made it."""
        serial = evidence.serial()
        for source, value in inputs.items():
            evidence.saw(source, value, f"body run {serial}")
        doomed = flaky and (slow or serial % 2 == 1)
        evidence.begun.append(Begun(evidence.now(), label, (*inputs, *needs), doomed))
        return serial

    @app.tool(retries=1, timeout=20)
    async def work(label: str, seconds: float, inputs: dict[str, str], flaky: bool = False) -> str:
        serial = begin(label, inputs, (), flaky, seconds > FLAKY_TIMEOUT_S)
        await asyncio.sleep(seconds)
        if flaky and serial % 2:
            raise RuntimeError(f"flake {serial}")
        return f"value {serial}"

    @app.stateful
    class Box:
        def __init__(self) -> None:
            self.held = "new"

        async def swap(self, label: str, ticks: int, needs: list[str], flaky: bool) -> str:
            serial, step = begin(label, {}, needs), stoker.step()
            sandbox = f"{step.instance} on {sim.current_node()}"
            before, self.held = self.held, str(serial)
            for tick in range(ticks + 1):
                await asyncio.sleep(EFFECT_EVERY_S if tick else 0)
                touch = Touch(evidence.now(), step.session, sandbox, step.fence, serial)
                evidence.touches.append(touch)
            if flaky and serial % 2:
                raise RuntimeError(f"flake {serial}")
            return f"{before}>{serial}"

    @app.agent
    async def helper(name: str, inputs: dict[str, str]) -> str:
        player = Player(Witness(evidence, name), parts, depth=name.count("helper"))
        for source, value in inputs.items():
            evidence.saw(source, value, player.witness.run)
        return await player.play(acts=2)

    @app.tool
    async def move_in(life: str) -> None:
        evidence.keys[life].add(stoker.step().key)

    @app.agent
    async def lodger(life: str) -> None:
        await move_in(life)
        while True:
            stoker.emit(await stoker.receive(str))

    @app.agent
    async def assistant(turn: int = 0) -> int:
        session = stoker.info().session
        player = Player(Witness(evidence, f"{session}@{turn}"), parts, depth=0)
        while True:
            request = await stoker.receive(str)
            player.witness.saw(f"{session}/message{turn}", request)
            last = request.startswith("bye")
            player.witness.emit(request=request, answer="" if last else await player.play(acts=3))
            turn += 1
            if last:
                return turn
            if stoker.random().random() < 0.3:
                stoker.restart(turn)

    parts = Parts(model, work, Box, helper)
    return app


class Player:
    """Plays acts drawn from the agent's own generator, so that a replay plays the same ones."""

    def __init__(self, witness, parts, depth):
        self.witness = witness
        self.expect = witness.evidence.expect
        self.work, self.helper = parts.work, parts.helper
        self.rng = stoker.random()
        self.depth, self.began = depth, stoker.now()
        system = text("system", 20)
        self.chat, self.reference = parts.model.chat(system=system), Conversation()
        self.reference.add(system)
        self.box, self.held = parts.box(), "new"

    async def play(self, acts):
        choices = [self.chain, self.race, self.talk, self.talk, self.swap, self.swap, self.nap]
        choices += [self.fan_out] * (2 - self.depth)
        outcomes = []
        for _ in range(acts):
            act, outcome = self.rng.choice(choices), "cut short"
            limit_s = self.rng.uniform(0.01, 3) if self.rng.random() < 0.2 else None
            with suppress(TimeoutError, stoker.CallFailed):
                async with asyncio.timeout(limit_s):
                    outcome = await act()
            outcomes.append(outcome[-20:])
            self.witness.saw(self.witness.label("act"), f"{outcome} at {self.time()}")
        return " ".join(outcomes)

    def time(self):
        """A late child runs on while its start time commits, and only its calls wait for that.
        So that time is compared from the first outcome that moves its clock."""
        if self.depth and stoker.now() == self.began:
            return "its start"
        return f"{stoker.now()}, from {self.began}"

    def seconds(self):
        return self.rng.choice((0, 0.01, 0.3, 0.3, 1, 4))

    def call(self, inputs, flaky=False):
        label = self.witness.label("work")
        work = self.work.options(timeout=FLAKY_TIMEOUT_S) if flaky else self.work
        future = work(label, self.seconds(), inputs, flaky)
        return label, self.witness.watch(label, future, may_fail=flaky or bool(inputs))

    async def chain(self):
        sources = dict(self.call({}, flaky=self.rng.random() < 0.3) for _ in range(2))
        _, joined = self.call(sources)
        return await joined

    async def race(self):
        runners = dict(self.call({}) for _ in range(3))
        try:
            await asyncio.wait(runners.values(), return_when=asyncio.FIRST_COMPLETED)
            winner = next(label for label, runner in runners.items() if runner.done())
        finally:
            for runner in runners.values():
                runner.cancel()
        self.witness.emit(winner=winner)
        return runners[winner].result()

    async def talk(self):
        for _ in range(self.rng.randint(1, 3)):
            label, tokens = self.witness.label("ask"), self.rng.randint(3, 25)
            timeout = self.rng.choice((None, None, 0.8))
            order = instruction(tokens, f"{label} {timeout}")
            question = text(label, self.rng.randint(1, 40)) + order
            if self.rng.random() < 0.1:
                self.chat = self.chat.copy()
            asked = self.chat.ask(question, timeout=timeout)
            reply = await self.witness.watch(label, asked, may_fail=bool(timeout))
            self.reference.add(question)
            expected = copy(self.reference).reply(tokens)
            self.expect("wrong_answer", label, reply.partition("~")[0], expected)
            self.reference.add(reply)
        return reply

    async def swap(self):
        """Calls on one object, made all at once. Only those that succeed may leave a trace."""
        calls = {}
        for _ in range(self.rng.randint(1, 3)):
            label, ticks = self.witness.label("swap"), self.rng.choice((0, 0, 2, 6, 40))
            needs, flaky = list(calls)[-1:], self.rng.random() < 0.15
            future = self.box.swap(label, ticks, needs, flaky)
            future.add_done_callback(partial(self._swapped, label))
            calls[label] = self.witness.watch(label, future, may_fail=flaky)
        return str(await asyncio.gather(*calls.values(), return_exceptions=True))

    def _swapped(self, label, future):
        if not future.cancelled() and future.exception() is None:
            before, _, after = future.result().partition(">")
            self.expect("wrong_state", label, before, self.held)
            self.held = after

    async def nap(self):
        seconds, began = self.seconds(), stoker.now()
        await asyncio.sleep(seconds)
        on_time = (stoker.now() - began).total_seconds() >= seconds - 1e-5
        self.expect("early_timer", self.witness.label("nap"), on_time, True)
        return "rested"

    async def fan_out(self):
        helpers = {}
        for _ in range(self.rng.randint(2, 3)):
            label = self.witness.label("helper")
            inputs = {name: future for name, future in helpers.items() if self.rng.random() < 0.3}
            helpers[label] = self.witness.watch(label, self.helper(label, inputs), bool(inputs))
        return "+".join(await asyncio.gather(*helpers.values()))
