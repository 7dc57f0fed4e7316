"""What the plan says of the turns that were asked: answers, floors, steps and dependencies."""

from array import array
from dataclasses import dataclass
from itertools import chain, groupby

import numpy as np

from stoker.bench.analysis.demand import COLUMNS, Prefix, demands, shared_prefixes
from stoker.bench.analysis.evidence import Array
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import MODEL
from stoker.bench.planning.work import TurnWork, watched_agents
from stoker.bench.records import SESSION_SHIFT, WHOLE, digest, step_id
from stoker.bench.workload.reference import Reference

TURN = np.dtype(
    [("step", "i8"), ("kind", "i4"), ("tenant", "i4"), ("floor_s", "f8"), ("expected", "i8")]
)


@dataclass(slots=True)
class Expectations:
    """`turns` and `steps` are sorted. Durations are scenario seconds."""

    turns: Array
    steps: Array
    turn_of: Array
    """Each step's row in `turns`."""
    name: Array
    """Each step's index in `step_names`, so 0 for a model."""
    warm_s: Array
    known_tokens: Array
    watched_tokens: Array
    """The length of each reply that a viewer should be shown, and 0 for other steps."""
    demand: Array
    prefixes: dict[int, list[Prefix]]
    """By each session's first step."""
    consumers: Array
    dependencies: Array
    """Each of `consumers` may start only once the one at its index here is resolved."""


def step_names(plan: WorkPlan) -> list[str]:
    return list(dict.fromkeys([MODEL, *(name for name, _ in plan.tools())]))


def expect(plan: WorkPlan, asked: Array, answers: bool = True) -> Expectations:
    """`asked` has each turn's opening call, sorted. A session's turns are asked in order."""
    names = {name: index for index, name in enumerate(step_names(plan))}
    kinds = {name: index for index, name in enumerate(plan.kinds())}
    turns: list[tuple[int, int, int, float, int]] = []
    steps, sizes, name, known, watched, edges = (array("q") for _ in range(6))
    prefixes = {}
    warm_s, demand, spec = array("d"), array("f"), plan.scenario.models.spec()
    for number, ids in groupby(asked.tolist(), lambda step: step >> SESSION_SHIFT):
        session, planned = plan.session(number)
        reference = Reference(
            session, plan.scenario.models.bytes_per_token, plan.scenario.sandboxes.source_text
        )
        prefixes[step_id(number, 0)] = shared_prefixes(session)
        for opening, turn in zip(ids, planned, strict=False):
            answer = digest(reference.answer(turn)) if answers else 0
            turns.append((opening, kinds[session.kind], session.tenant, turn.floor_s, answer))
            sizes.append(sum(len(agent.steps) for agent in turn.agents))
            edges.extend(_edges(turn))
            demand.extend(chain.from_iterable(demands(turn, spec)))
            viewed = watched_agents(session, turn)
            for index, agent in enumerate(turn.agents):
                is_viewed = index in viewed
                watched.extend([it.tokens * (is_viewed and it.name == MODEL) for it in agent.steps])
                first = step_id(number, turn.index, index)
                steps.extend(range(first, first + len(agent.steps)))
                name.extend([names[step.name] for step in agent.steps])
                known.extend([step.known_tokens for step in agent.steps])
                warm_s.extend([step.warm_s for step in agent.steps])
    every, across = np.array(steps, "i8"), np.array(edges, "i8")
    following = every[every & WHOLE > 0]
    return Expectations(
        np.array(turns, TURN),
        every,
        np.repeat(np.arange(len(turns)), np.array(sizes, "i8")),
        np.array(name, "i2"),
        np.array(warm_s),
        np.array(known, "i8"),
        np.array(watched, "i8"),
        np.array(demand).reshape(-1, len(COLUMNS)),
        prefixes,
        np.concatenate([following, across[::2]]),
        np.concatenate([following - 1, across[1::2]]),
    )


def _edges(turn: TurnWork) -> list[int]:
    """Consumers and dependencies, alternately, but for those of a step on the one before it."""

    def at(agent: int, position: int) -> int:
        return step_id(turn.session, turn.index, agent, position)

    edges = [at(0, 0), at(0, WHOLE)]
    for index, agent in enumerate(turn.agents[1:], 1):
        edges += at(index, 0), at(0, agent.after_step)
        if agent.depends_on is not None:
            edges += at(index, 0), at(agent.depends_on, WHOLE)
        if agent.after_step + 1 < len(turn.agents[0].steps):
            edges += at(0, agent.after_step + 1), at(index, WHOLE)
    return edges
