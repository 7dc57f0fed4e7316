"""What work needs of the fleet when no block is prefilled twice, and what the fleet has."""

from collections.abc import Iterator
from typing import NamedTuple

from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import MODEL
from stoker.bench.planning.work import SessionWork, TurnWork
from stoker.standins.spec import ModelSpec

Demand = tuple[float, float, float, int, int]
"""Three times, in scenario seconds of a healthy instance, and two counts of tokens."""
COLUMNS = SERVER_S, SLOT_S, SANDBOX_S, NEEDED_TOKENS, NEW_TOKENS = range(5)
"""`SERVER_S` is time in the prefill lane, or added to batched steps. `NEEDED_TOKENS` have to be
prefilled. They are the `NEW_TOKENS`, and the partial block before them."""

Prefix = tuple[str, int | None, int, int]
"""Shared text: its kind, its tenant if it has one, and the positions where it begins and ends."""


class Resource(NamedTuple):
    column: int
    capacity: float
    """The seconds of work that the whole fleet does in a second."""


def resources(plan: WorkPlan) -> dict[str, Resource]:
    """An instance that takes twice as long counts as half of one."""
    scenario = plan.scenario
    servers, sandboxes = (
        sum(1 / factor for factor in factors)
        for factors in (plan.model_factors(), plan.sandbox_factors())
    )
    found = {
        "prefill": Resource(SERVER_S, servers),
        "slots": Resource(SLOT_S, servers * scenario.models.slots),
    }
    if scenario.models.engine == "batched":
        found = {"steps": Resource(SERVER_S, servers)}
    return found | {"sandbox_slots": Resource(SANDBOX_S, sandboxes * scenario.sandboxes.slots)}


def demands(turn: TurnWork, spec: ModelSpec) -> Iterator[Demand]:
    """One for each of the turn's steps, agent by agent."""
    # The planner's first prompt is a prefix of its agents'. In later turns it has a history before
    # the brief, so one agent has to compute the brief again, behind the shared text.
    cold_tokens = turn.brief_tokens if turn.index else 0
    for index, agent in enumerate(turn.agents):
        for step in agent.steps:
            if step.name != MODEL:
                yield 0.0, 0.0, step.warm_s, 0, 0
                continue
            prompt, new = step.prompt_tokens, step.new_tokens
            if index and cold_tokens:
                new, cold_tokens = new + cold_tokens, 0
            needed = prompt - _whole_blocks(prompt - new, spec)
            yield *_model_seconds(spec, prompt, needed, step.tokens), 0.0, needed, new


def shared_prefixes(session: SessionWork) -> list[Prefix]:
    """The kind's text and the tenant's, which a run needs to prefill once."""
    system, both = session.system_tokens, session.system_tokens + session.tenant_tokens
    return [(session.kind, None, 0, system), (session.kind, session.tenant, system, both)]


def prefix_demand(prefix: Prefix, spec: ModelSpec) -> Demand:
    """A last, partial block is in the demand of each step that follows the prefix."""
    _, _, begins, ends = prefix
    whole = _whole_blocks(ends, spec)
    needed = whole - _whole_blocks(begins, spec)
    return *_model_seconds(spec, whole, needed, 0), 0.0, needed, ends - begins


def _whole_blocks(tokens: int, spec: ModelSpec) -> int:
    """Only whole blocks can be reused, so the tokens past the last are computed again."""
    return tokens - tokens % spec.block_tokens


def _model_seconds(spec: ModelSpec, prompt: int, prefilled: int, reply: int) -> tuple[float, float]:
    if spec.engine == "batched" and not reply:  # A shared prefix needs no request of its own.
        return spec.prefill_ms(prompt - prefilled, prompt) / 1000, 0.0
    if spec.engine == "batched":
        return spec.work_ms(prompt, prefilled, reply) / 1000, 0.0
    return spec.alone_s(prompt, prefilled, 0), spec.alone_s(prompt, prefilled, reply)
