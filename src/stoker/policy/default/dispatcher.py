"""The host's level: it follows each turn, and decides what is admitted, held and sent where."""

from __future__ import annotations

from collections import OrderedDict, defaultdict
from collections.abc import Sequence
from math import inf

from stoker.config import SANDBOX_POOL
from stoker.policy.baselines import StickyDispatcher
from stoker.policy.default import SHORT_S
from stoker.policy.default.admission import AdmissionPolicy
from stoker.policy.default.concurrency import ConcurrencyLimiter
from stoker.policy.default.durations import Durations
from stoker.policy.default.estimates import Quantile
from stoker.policy.default.options import Options
from stoker.policy.default.pauses import Pauses, is_likely_lost
from stoker.policy.default.placement import Placement
from stoker.policy.default.planner import GlobalPlanner
from stoker.policy.default.progress import AgentProgress, StepProgress, TurnProgress
from stoker.policy.default.tables import (
    AGENTS,
    FIRST,
    KINDS_MAX,
    OPENING,
    USER,
    Tallies,
    count_steps,
    remember,
    waits_of,
)
from stoker.policy.fleet import Member
from stoker.policy.interface import Advising, AgentInfo, Setting, StepInfo, TurnInfo
from stoker.protocol.histogram import Histogram
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.protocol.signals import (
    UNLIMITED,
    Advice,
    Directive,
    Hint,
    Load,
    PoolPlan,
    Summary,
    Table,
    Wait,
)
from stoker.protocol.transcript import Transcript

DIRECTIVE_LIFE_S = 3.0
"""In real seconds. A host that has had no directive for so long plans by its own figures."""
TALLIES_EVERY_S = 2.0
REPLIES_REMEMBERED, CHATS_MAX = 4000, 32_768
GOAL_QUANTILE, GOAL_TURNS = 0.9, 20
"""The goal is the slowdown that this share of recent turns kept within, once so many have ended."""
HELD = Advice(ranks=((0.0, 0.004),), wait_s=250.0, working=False)
"""A hold tends to last minutes."""
_UNSEEN = Wait()


class HostDispatcher(StickyDispatcher):
    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self._options = Options.read(setting.options)
        self._durations = Durations()
        self._limiter = ConcurrencyLimiter(setting.weights, self._durations)
        self._admission = AdmissionPolicy(self._limiter, setting.weights)
        self._placement = Placement(self.fleet, self._options)
        self._pauses = Pauses(self._limiter, self.fleet, setting.weights)
        self._tallies = Tallies()
        self._tables: OrderedDict[str, Table] = OrderedDict()
        self._replies: defaultdict[str, Histogram] = defaultdict(Histogram)
        self._goals: defaultdict[str, Quantile] = defaultdict(lambda: Quantile(GOAL_QUANTILE))
        self._shared_bytes: OrderedDict[str, int] = OrderedDict()
        """The `shared_bytes` of the chats that outlast their turns."""
        self._own_planner: GlobalPlanner | None = None
        self._share = 1.0
        self._directed_s = self._tallied_s = -inf

    # The other levels

    def instance_down(self, name: str, now: float) -> None:
        super().instance_down(name, now)
        self._pauses.hurry(name)

    def on_load(self, load: Load, now: float) -> None:
        self.fleet.report(load)
        self._placement.unreported.pop(load.instance, None)
        self._placement.quotes.pop(load.instance, None)

    def on_directive(self, directive: Directive, now: float) -> None:
        if self._options.directives:
            self._directed_s, self._own_planner = now, None
            self._follow(directive, now)

    def summary(self, share: float, sessions: int, now: float) -> Summary:
        self._share, limiter = max(share, 1e-3), self._limiter
        self._placement.review(SANDBOX_POOL, self._share, now)
        self._pauses.share = self._share
        self._admission.tick(self._share, bool(self.fleet.pools.get(SANDBOX_POOL)), now)
        summary = Summary(
            self.setting.node, round(limiter.running), len(limiter.held) + len(self._pauses.paused),
            self._admission.waiting,
            share=self._share, pools={pool: limiter.demand(pool, now) for pool in limiter.pools},
        )  # fmt: skip
        for pool, demand in summary.pools.items():
            demand.refused = self._admission.waiting_for(pool, now)
        for pool, store in self._placement.stores.items():
            use, goal, demand = limiter.pools[pool], self._goals[pool], summary.pools[pool]
            demand.moves, demand.found = store.moves, store.found
            demand.paused_k = self._pauses.bytes[use] * use.plan.costs.k_per_byte
            demand.goal = goal.value if goal.count >= GOAL_TURNS else 0.0
        if now >= self._tallied_s + TALLIES_EVERY_S:
            self._tallied_s, summary.tallies = now, dict(self._tallies.by_kind)
            for pool, replies in self._replies.items():
                summary.pools[pool].replies = replies
                if replies.total > REPLIES_REMEMBERED:
                    replies.merge(replies, -0.5)
        if now > self._directed_s + DIRECTIVE_LIFE_S * self.setting.speed:
            self._own_planner = self._own_planner or GlobalPlanner(self.setting)
            instances = [(member.instance, member.load) for member in self.fleet.members.values()]
            self._follow(self._own_planner.plan([summary], instances, None, now), now)
        return summary

    def _follow(self, directive: Directive, now: float) -> None:
        self._limiter.follow(directive.pools, self._share, now)
        for kind, table in directive.tables.items():
            remember(self._tables, kind, table, 8 * KINDS_MAX)

    # Sessions, turns and agents

    def admit(self, tenant: str, root: str, waited_s: float, now: float) -> float:
        if not self._options.admission:
            return 0.0
        return self._admission.admit(tenant, root, waited_s, now)

    def turn_began(self, turn: TurnInfo, now: float) -> None:
        turn.notes = TurnProgress(turn.tenant, turn.began_s * self.setting.speed)

    def turn_ended(self, turn: TurnInfo, finished: bool, now: float) -> None:
        progress: TurnProgress = turn.notes
        progress.booked = 0
        self._limiter.recount(progress)
        self._admission.turn_ended(turn, progress.used, now)
        if progress.kind:
            progress.tally.turns += 0.5
        if finished and progress.steps and not turn.recovered:
            progress.tally.floors.add(progress.floor_s)
            progress.tally.model_s += progress.model_s
            progress.tally.tools_s += progress.tools_s
            self._limiter.close(progress, now)
            for pool in progress.used if progress.floor_s else ():
                turn.slowdown = (now - progress.began_s) / progress.floor_s
                self._goals[pool].add(turn.slowdown)

    def agent_began(self, agent: AgentInfo, now: float) -> None:
        parent: AgentProgress | None = agent.parent.notes if agent.parent else None
        follows = parent is not None and self._options.dependencies
        agent.notes = AgentProgress(agent.turn.notes, parent.path_s if parent and follows else 0.0)
        if parent and parent.running and not parent.outstanding:
            self._limiter.rest(parent)
            self._wait(parent, AGENTS)

    def agent_ended(self, agent: AgentInfo, finished: bool, now: float) -> None:
        progress: AgentProgress = agent.notes
        self._limiter.rest(progress)
        if agent.parent is None:
            self._wait(progress, USER)
        elif self._options.dependencies:
            consumer: AgentProgress = agent.parent.notes
            consumer.path_s, consumer.gathering = max(consumer.path_s, progress.path_s), True

    # Steps

    def step_ready(self, step: StepInfo, now: float) -> bool:
        agent: AgentProgress = step.agent.notes
        turn, limiter = agent.turn, self._limiter
        if not turn.kind:
            self._open(step, turn, now)
        if step.pool not in turn.used:
            turn.used.append(step.pool)
            turn.tally.pools[step.pool] = turn.tally.pools.get(step.pool, 0.0) + 1
            self._admission.habits.called(step.agent.turn, step.pool)
            if step.pool not in turn.pools:
                limiter.join(turn, step.pool)
        if step.stateful:
            self._admission.methods[turn.tenant, step.agent.turn.root] += 1
        name = OPENING if not turn.steps else step.name if step.agent.steps_done else FIRST
        step.notes = StepProgress(agent.path_s or turn.inherited_s, name)
        if (transcript := step.transcript) is not None:
            known = transcript.sizes[self._placement.known_count(step, transcript)]
            plan, agent.context_bytes = limiter.pools[step.pool].plan, transcript.sizes[-1]
            step.notes.new_k = (agent.context_bytes - known) * plan.costs.k_per_byte
            if not step.home_count:
                agent.shared_bytes = known
            if plan.shared and step.chat and not step.agent.parent and agent.chat != step.chat:
                agent.shared_bytes = self._shared_bytes.get(step.chat, agent.shared_bytes)
                remember(self._shared_bytes, step.chat, agent.shared_bytes, CHATS_MAX)
            if plan.probed or plan.lane_fill:
                idle_s = step.agent.turn.idle_s * self.setting.speed + now - turn.began_s
                step.notes.idle_s = now - agent.left_s if agent.chat == step.chat else idle_s
            if agent.waits_for:
                _waited(turn, agent.waits_for, now - agent.left_s)
                agent.waits_for = ""
        if step.instance is not None:
            self._count_sent(step)
        elif self._options.holding and limiter.holds(step, now):
            chat, home = (step.chat, step.home) if step.chat else (agent.chat, agent.home)
            if chat and home:
                self._advice.append(Advising(home, chat, HELD))
            return False
        limiter.start(step)
        return True

    def place(self, step: StepInfo, now: float) -> str | None:
        if not self._options.routing:
            return super().place(step, now)
        agent: AgentProgress = step.agent.notes
        plan = self._limiter.pools[step.pool].plan
        if step.transcript is not None:
            member = self._place_chat(step, step.transcript, plan, now)
            if member and step.chat and step.home and step.home != member.instance.name:
                left = Advice(release=True, moved=plan.shared)
                self._advice.append(Advising(step.home, step.chat, left))
        elif step.stateful:
            member = self._placement.workspace(step, agent.turn, plan)
        else:
            member = self._placement.tool(step, plan)
        return member.instance.name if member else None

    def _place_chat(
        self, step: StepInfo, transcript: Transcript, plan: PoolPlan, now: float
    ) -> Member | None:
        if step.notes.hint:  # It is being placed again.
            self._placement.readers.remove(step)
            step.notes.hint = None
        if plan.probed and (member := self._placement.probe(step, transcript, plan, now)):
            return member
        if not plan.priced:
            return self._placement.chat(step, transcript, plan, now)
        turn: TurnProgress = step.agent.notes.turn
        step.notes.hint = hint = self._describe(step, now)
        hint.outlook = outlook = turn.outlook(now)
        outlook.weight = self.setting.weights.get(turn.tenant, 1.0)
        outlook.shared_k = step.agent.notes.shared_bytes * plan.costs.k_per_byte
        if turn.tenant in plan.floods:  # Or its backlog would buy it the lightly loaded servers.
            outlook.weight /= plan.shares[turn.tenant]
        if not self._options.dependencies:
            hint.width, outlook.floor_s = 1, hint.path_s
        if not self._options.priority:  # With endless slack, all steps have the same price.
            hint.width, outlook.floor_s, outlook.serial = 1, UNLIMITED, False
        return self._placement.by_price(step, hint, plan, now)

    def hint(self, step: StepInfo, now: float) -> Hint:
        self._count_sent(step)
        agent: AgentProgress = step.agent.notes
        hint: Hint = step.notes.hint or self._describe(step, now)
        if agent.chat and step.transcript is None:
            agent.turn.tools[step] = now - step.notes.path_s
            self._wait(agent, step.name, hint.expected_s)
        return hint

    def _describe(self, step: StepInfo, now: float) -> Hint:
        agent: AgentProgress = step.agent.notes
        turn, path_s = agent.turn, step.notes.path_s
        hint = Hint(
            tenant=turn.tenant, age_s=now - turn.began_s, path_s=path_s, floor_s=turn.floor_s,
            rest_s=turn.rest_s, width=turn.outstanding, unsent=step.agent.turn.unsent,
        )  # fmt: skip
        hint.length, hint.expected_s = self._durations.describe(step, turn.kind)
        if step.transcript is not None:
            costs = self._limiter.pools[step.pool].plan.costs
            k = step.transcript.sizes[-1] * costs.k_per_byte
            hint.new_s = costs.prefill(max(k - step.notes.new_k, 0.0), k)
            hint.floor_s = max(turn.floor_s, path_s + hint.new_s)
        return hint

    def holds_result(self, step: StepInfo, result: Result, now: float) -> bool:
        agent: AgentProgress = step.agent.notes
        turn, uses = agent.turn, self._limiter.pools
        pausing = [uses[pool] for pool in turn.used if self._may_pause(agent, pool, now)]
        if not (pausing and agent.chat) or agent.outstanding != 1 or step.notes.had_result:
            return False
        slow = uses[step.pool].plan.slow.get(step.instance or "", 1.0)
        if (alone_s := result.timing.service_s / slow) <= SHORT_S:
            return False
        # The call has ended, so its agent's slack and its sandbox's load must show that.
        self._count_gone(step)
        turn.tools.pop(step, None)
        agent.path_s = max(agent.path_s, step.notes.path_s + alone_s)
        turn.floor_s, step.notes.had_result = max(turn.floor_s, agent.path_s), True
        use = next((use for use in pausing if self._pauses.pauses(step, use, now)), None)
        if use and use.plan.pausing:
            self._advice.append(Advising(agent.home, agent.chat, HELD))
        return use is not None

    def _may_pause(self, agent: AgentProgress, pool: str, now: float) -> bool:
        plan = self._limiter.pools[pool].plan
        if plan.lane_fill:
            return is_likely_lost(self._placement.stores[pool].lost(now - agent.left_s), plan)
        return plan.pausing

    def step_ended(self, step: StepInfo, result: Result | None, now: float) -> None:
        agent: AgentProgress = step.agent.notes
        if step.notes.had_result:
            self._pauses.withdraw(step)
        if step.notes.hint:
            self._placement.readers.remove(step)
        agent.turn.tools.pop(step, None)
        self._count_gone(step)
        self._limiter.end(step)
        if step.stateful:
            self._admission.methods[step.agent.turn.tenant, step.agent.turn.root] -= 1
        if result is None:
            return
        turn, timing, plan = agent.turn, result.timing, self._limiter.pools[step.pool].plan
        turn.steps += 1
        agent.gathering = False
        if result.status is not OK:
            return
        service_s = timing.service_s
        alone_s = service_s / plan.slow.get(step.instance or "", 1.0)
        if step.chat is not None:
            if plan.probed or plan.lane_fill:
                self._placement.watch(step, timing, plan, now)
            agent.chat, agent.home, agent.left_s = step.chat, step.instance or "", now
            if timing.prompt_tokens and timing.output_tokens > 0:
                self._replies[step.pool].add(timing.output_tokens)
                sizes = timing.prompt_tokens / 1000, step.notes.new_k, timing.output_tokens
                alone_s = min(alone_s, plan.costs.alone(*sizes)) if plan.cached else alone_s
                if alone_s <= SHORT_S and plan.costs.is_lane:
                    service_s = _on_a_lane(timing, plan)
            turn.model_s += alone_s
        else:
            turn.tools_s += alone_s
        if alone_s <= SHORT_S:
            self._limiter.time_short(step, timing, service_s)
        count_steps(turn.tally, step.notes.name, 1, alone_s <= SHORT_S)
        self._durations.ran(step, turn.kind, alone_s)
        if (path_s := step.notes.path_s + alone_s) > agent.path_s:
            agent.path_s = path_s
            turn.floor_s = max(turn.floor_s, path_s)

    def released(self, now: float) -> Sequence[StepInfo]:
        steps = self._pauses.release(now) if self._pauses.paused else []
        return [*steps, *self._limiter.release(now)] if self._limiter.held else steps

    def _open(self, step: StepInfo, turn: TurnProgress, now: float) -> None:
        """Its first step shows its kind. Work done elsewhere is taken to have gone as usual."""
        info, plan = step.agent.turn, self._limiter.pools[step.pool].plan
        turn.kind, turn.tally = self._tallies.open_turn(step, self._tables)
        turn.table = self._tables.get(turn.kind, turn.table)
        if info.made_tokens and step.transcript is not None:
            k = step.transcript.sizes[-1] * plan.costs.k_per_byte
            turn.began_s -= plan.slowness * plan.costs.alone(k, 0.0, info.made_tokens)
        if info.made_tokens or info.recovered:
            turn.inherited_s = turn.floor_s = (now - turn.began_s) / plan.slowness
        else:
            turn.booked = 0 if step.agent.parent else round(turn.table.width)
            self._limiter.open(turn)
        for pool in turn.table.pools:
            self._limiter.join(turn, pool)
        if info.idle_s and step.home:
            _waited(turn, USER, info.idle_s * self.setting.speed)
        turn.refused_s = self._admission.turn_opened(info)

    def _wait(self, agent: AgentProgress, name: str, expected_s: float = 0.0) -> None:
        """Tell its chat's server what the chat waits for, unless that takes only a moment."""
        if not agent.chat or name == agent.waits_for or not self._options.consumers:
            return
        turn, working = agent.turn, name not in (USER, AGENTS)
        if agent.waits_for:
            waits_of(turn.tally, agent.waits_for).unfinished -= 1
        waits_of(turn.tally, name).unfinished += 1
        agent.waits_for, wait = name, turn.table.waits.get(name, _UNSEEN)
        if not working or max(wait.mean_s, expected_s) > SHORT_S:
            factor = expected_s / wait.median_s if expected_s and wait.median_s else 1.0
            ranks = tuple([(age * factor, rank / factor) for age, rank in wait.ranks])
            advice = Advice(ranks=ranks, wait_s=wait.mean_s * factor, working=working)
            self._advice.append(Advising(agent.home, agent.chat, advice))


def _on_a_lane(timing: Timing, plan: PoolPlan) -> float:
    """A request's service time, where others' prefill does not slow its tokens."""
    k, cached_k = timing.prompt_tokens / 1000, max(timing.cached_tokens, 0) / 1000
    return plan.costs.alone(k, k - cached_k, 0.0) + timing.output_tokens * plan.token_s


def _waited(turn: TurnProgress, name: str, seconds: float) -> None:
    waits = waits_of(turn.tally, name)
    waits.add(seconds)
    waits.unfinished = max(waits.unfinished - 1, 0.0)
