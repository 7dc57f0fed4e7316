"""Each session's work, as a pure function of the scenario and its seed.

The load has `load.sessions` seats. Seat `s` is taken in turn by the sessions numbered `s`,
`s + load.sessions`, and so on, so a session's work does not depend on how fast the others ran.
"""

from collections.abc import Iterator
from math import ceil, inf, prod
from random import Random

from stoker.bench.planning.distributions import chooser, counter, sampler
from stoker.bench.planning.scenario import HISTORY_TOOL, MODEL, MOST, KindSpec, Scenario, Slow
from stoker.bench.planning.traces import TRACE_KIND, TRACE_TOOL, Recorded, Trace
from stoker.bench.planning.work import AgentWork, SessionWork, StepWork, TurnWork, price
from stoker.bench.records import SESSIONS_MAX

_HISTORY_RESULT_TOKENS, _HISTORY_REPLY_TOKENS = 1000, 8
"""The replies of a history are short, because they are waited for."""


class WorkPlan:
    def __init__(self, scenario: Scenario) -> None:
        load = scenario.load
        self.scenario = scenario
        self._spec = scenario.models.spec()
        self._trace = Trace(load.trace, load.trace_token_scale) if load.trace else None
        self._kinds = [_KindSampler(kind) for kind in scenario.kinds]
        self._choose_kind = chooser([kind.share for kind in scenario.kinds] or [1.0])
        self._choose_tenant = chooser([(n + 1) ** -load.tenant_zipf for n in range(load.tenants)])
        self._turns = counter(load.turns or 1.0, 1, MOST["turns"])
        self._think = sampler(load.think_s or 0.0)
        self._tool_names = tuple(dict.fromkeys(name for name, _ in self.tools()))

    def kinds(self) -> list[str]:
        names = (kind.name for kind in self.scenario.kinds)
        return [TRACE_KIND] if self._trace else list(dict.fromkeys(names))

    def tools(self) -> list[tuple[str, bool]]:
        """Each tool's name, and whether it is stateful."""
        if self._trace:
            return [(TRACE_TOOL, False)]
        kinds = self.scenario.kinds
        found = {(name, tool.stateful) for k in kinds for name, tool in k.tools.items()}
        if self.scenario.load.stored_tokens or any(kind.history_tokens for kind in kinds):
            found.add((HISTORY_TOOL, False))
        return sorted(found)

    def stored(self) -> range:
        """The numbers of the sessions that are at rest for the whole run."""
        return range(SESSIONS_MAX - self.scenario.load.stored, SESSIONS_MAX)

    def arrives_s(self, seat: int) -> float:
        """When a seat's first session arrives, if it is not opened before the run."""
        return self.scenario.load.ramp_s * seat / self.scenario.load.sessions

    def session(self, number: int) -> tuple[SessionWork, Iterator[TurnWork]]:
        """A session and its turns, which are drawn as they are asked for."""
        load = self.scenario.load
        session, turns = self._session(number)
        session.source_text = self.scenario.models.source_text
        if load.watched and self._rng(number, "viewer").random() < load.watched:
            session.watch = load.watch
        return session, turns

    def _session(self, number: int) -> tuple[SessionWork, Iterator[TurnWork]]:
        load, rng = self.scenario.load, self._rng(number)
        starting = (number < load.sessions and not load.ramp_s) or number in self.stored()
        tenant = self._choose_tenant(rng)
        if self._trace:
            return self._traced(self._trace, number, tenant, starting, rng)
        sampled = self._kinds[self._choose_kind(rng)]
        kind, turns = sampled.kind, self._turns(rng)
        if kind.own_tenant:
            tenant = load.tenants + self.kinds().index(kind.name)
        factors = {name: rng.lognormvariate(0, t.session_sigma) for name, t in kind.tools.items()}
        think_s = self._think(rng) if starting else None
        session = SessionWork(
            number, kind.name, tenant, kind.system_tokens, kind.tenant_tokens, turns, think_s
        )
        history = []
        if load.stored_tokens is not None and number in self.stored():
            history = _history(load.stored_tokens)
        elif starting and kind.history_tokens:
            history = _history(sampled.history(self._rng(number, "history")))
        session.has_history, session.style = bool(history), kind.style
        session.turns = min(turns + session.has_history, MOST["turns"])
        session.runs_in = {name: it.runs_in for name, it in kind.tools.items() if it.runs_in}
        if kind.offered_tools:
            session.offered_tools, session.tools = kind.offered_tools, self._tool_names
        return session, self._priced(session, self._drawn(session, sampled, factors, history))

    def think_until(self, now_s: float, think_s: float) -> float:
        """When a pause ends. It passes faster during bursts."""
        bursts = [(b.at_s, b.at_s + b.for_s, b.factor) for b in self.scenario.load.bursts]
        while True:
            rate = prod(factor for begins, ends, factor in bursts if begins <= now_s < ends)
            edge = min((at for burst in bursts for at in burst[:2] if at > now_s), default=inf)
            if think_s <= (edge - now_s) * rate:
                return now_s + think_s / rate
            think_s -= (edge - now_s) * rate
            now_s = edge

    def model_factors(self) -> list[float]:
        """How many times as long each model server takes."""
        return self._factors("models", self.scenario.models.instances, self.scenario.models.slow)

    def sandbox_factors(self) -> list[float]:
        sandboxes = self.scenario.sandboxes
        return self._factors("sandboxes", sandboxes.instances, sandboxes.slow)

    def _factors(self, pool: str, instances: int, slow: Slow | None) -> list[float]:
        factors = [1.0] * instances
        if slow:
            count = ceil(round(slow.share * instances, 9))
            for index in self._rng(pool).sample(range(instances), count):
                factors[index] = slow.factor
        return factors

    def _rng(self, *path: object) -> Random:
        return Random(repr((self.scenario.seed, *path)))

    def _priced(self, session: SessionWork, turns: Iterator[TurnWork]) -> Iterator[TurnWork]:
        shared, context = session.system_tokens + session.tenant_tokens, 0
        for turn in turns:
            context = price(turn, shared, context, self._spec, session.style == "children")
            yield turn

    def _drawn(
        self,
        session: SessionWork,
        kind: "_KindSampler",
        factors: dict[str, float],
        history: list[StepWork],
    ) -> Iterator[TurnWork]:
        first = int(session.has_history)
        if history:
            yield TurnWork(session.number, 0, 0, [AgentWork(history)], 0.0)
            history = []  # Or each thinking user would keep one.
        for index in range(session.turns - first):
            rng = self._rng(session.number, index)
            brief, agents = kind.brief(rng), kind.agents(rng, factors)
            if not index:
                kind.add_planner_steps(agents, rng, factors)
            yield TurnWork(session.number, first + index, brief, agents, self._think(rng))

    def _traced(
        self, trace: Trace, number: int, tenant: int, starting: bool, rng: Random
    ) -> tuple[SessionWork, Iterator[TurnWork]]:
        recorded = rng.choice(trace.sessions)
        thinks = trace.thinks(recorded, rng)
        first, think_s = 0, None
        if starting:
            moment = rng.random() * sum(thinks)
            while moment > thinks[first] and first + 1 < len(thinks):
                moment -= thinks[first]
                first += 1
            think_s = max(0.0, thinks[first] - moment)
        session = SessionWork(number, TRACE_KIND, tenant, 0, 0, len(thinks) - first, think_s)
        return session, self._priced(session, _replayed(trace, recorded, number, first, thinks))


def _history(tokens: int) -> list[StepWork]:
    """A planner's steps that leave about this much in its chat."""
    if not tokens:
        return []
    rounds = min(ceil(tokens / _HISTORY_RESULT_TOKENS), MOST["steps"] // 2 - 1)
    steps = [StepWork(MODEL, _HISTORY_REPLY_TOKENS)]
    for _ in range(rounds):
        steps += StepWork(HISTORY_TOOL, tokens // rounds), StepWork(MODEL, _HISTORY_REPLY_TOKENS)
    return steps


def _replayed(
    trace: Trace, recorded: Recorded, number: int, first: int, thinks: list[float]
) -> Iterator[TurnWork]:
    for index in range(first, len(thinks)):
        agents = trace.agents(recorded, index)
        opening = agents[0].steps[0]
        if index == first and not opening.reset:
            opening.fresh_tokens += trace.context_before(recorded, first)
        yield TurnWork(number, index - first, 0, agents, thinks[(index + 1) % len(thinks)])


class _KindSampler:
    def __init__(self, kind: KindSpec) -> None:
        self.kind = kind
        self.brief = counter(kind.brief_tokens, 0)
        self.history = counter(kind.history_tokens, 0)
        self._task = counter(kind.task_tokens, 0)
        self._agents = counter(kind.agents, 0, MOST["agents"])
        self._steps = counter(kind.steps, 1, MOST["steps"])
        self._output = counter(kind.output_tokens, 1)
        self._tools = {
            name: (counter(tool.result_tokens, 1), sampler(tool.seconds), tool.stateful)
            for name, tool in kind.tools.items()
        }

    def agents(self, rng: Random, factors: dict[str, float]) -> list[AgentWork]:
        agents = [
            AgentWork([StepWork(MODEL, self._output(rng)), StepWork(MODEL, self._output(rng))])
        ]
        loop = self.kind.loop
        for siblings in range(self._agents(rng)):
            steps = [self._step(loop[n % len(loop)], rng, factors) for n in range(self._steps(rng))]
            steps[0].fresh_tokens = self._task(rng)
            depends = siblings > 0 and rng.random() < self.kind.depends_share
            agents.append(AgentWork(steps, 0, rng.randint(1, siblings) if depends else None))
        return agents

    def add_planner_steps(
        self, agents: list[AgentWork], rng: Random, factors: dict[str, float]
    ) -> None:
        """Those that it takes before its first plan. They stay in its chat."""
        count, loop = self.kind.planner_steps, self.kind.planner_loop or self.kind.loop
        agents[0].steps[:0] = [self._step(loop[n % len(loop)], rng, factors) for n in range(count)]
        for agent in agents[1:]:
            agent.after_step = count

    def _step(self, name: str, rng: Random, factors: dict[str, float]) -> StepWork:
        if name == MODEL:
            return StepWork(MODEL, self._output(rng))
        tokens, seconds, stateful = self._tools[name]
        return StepWork(name, tokens(rng), seconds(rng) * factors[name], stateful)
