"""The work of sessions and turns, and what it costs at best. Durations are scenario seconds."""

from collections.abc import Sequence

from msgspec import Struct

from stoker.bench.planning.scenario import MODEL, Style
from stoker.standins.spec import ModelSpec

HEAD_TOKENS = 100
"""How much of an agent's last value its consumers read."""


class StepWork(Struct, array_like=True, gc=False):
    name: str
    """`model`, or a tool's name."""
    tokens: int
    """The length of the reply or result."""
    warm_s: float = 0.0
    """Its part of the floor. For a tool, its run time."""
    stateful: bool = False
    fresh_tokens: int = 0
    """Text that the agent itself adds to the prompt at this step, such as its task."""
    reset: bool = False
    """The chat starts again, empty."""
    prompt_tokens: int = 0
    new_tokens: int = 0
    """The part of the prompt that is neither the chat's earlier tokens nor a shared prefix."""
    known_tokens: int = 0
    """The part of the prompt that this chat has sent or received before."""


class AgentWork(Struct, array_like=True, gc=False):
    steps: list[StepWork]
    after_step: int = 0
    """The planner calls it after this step, and takes no further step until it has returned."""
    depends_on: int | None = None
    """The index in `TurnWork.agents` of the earlier sibling whose result it takes."""


class TurnWork(Struct, array_like=True, gc=False):
    session: int
    index: int
    brief_tokens: int
    agents: list[AgentWork]
    """The planner first. Its chat carries on across turns."""
    think_s: float
    """The pause after it."""
    floor_s: float = 0.0


class SessionWork(Struct, array_like=True, gc=False, omit_defaults=True):
    number: int
    kind: str
    tenant: int
    system_tokens: int
    tenant_tokens: int
    turns: int
    first_think_s: float | None
    """The pause before the first turn of a session that is opened before the run. Else None."""
    has_history: bool = False
    """Its turn 0 only makes it old, and is played before the run."""
    watch: str = ""
    """`all` or `one`, if it has a viewer."""
    source_text: bool = False
    style: Style = "plain"
    offered_tools: int = 0
    tools: tuple[str, ...] = ()
    """The scenario's tools, if any are offered. They come first among those, in this order."""
    runs_in: dict[str, str] = {}


def watched_agents(session: SessionWork, turn: TurnWork) -> Sequence[int]:
    """To follow one at a time, a viewer takes the planner and the agent that works longest."""
    agents = range(len(turn.agents))
    if not session.watch or (session.has_history and not turn.index):
        return ()
    if session.watch == "all" or len(agents) == 1:
        return agents
    return 0, max(agents[1:], key=lambda n: sum(step.warm_s for step in turn.agents[n].steps))


def price(
    turn: TurnWork, shared_tokens: int, planner_tokens: int, spec: ModelSpec, inherits: bool = False
) -> int:
    """Fill in prompt sizes, warm times and the floor. Returns the planner's context after it.

    `shared_tokens` are those of the kind and the tenant. `planner_tokens` is 0 in a first turn.
    With `inherits`, each agent begins with the planner's chat.
    """
    planner, *children = turn.agents
    ends = [0.0] * len(turn.agents)
    heads = [min(HEAD_TOKENS, agent.steps[-1].tokens) for agent in turn.agents]
    chat = _ChatTokens(spec, shared_tokens, planner_tokens, turn.brief_tokens)
    now = 0.0
    for position, step in enumerate(planner.steps):
        now = called = now + chat.take([step])
        for index, child in enumerate(children, 1):
            if child.after_step != position:
                continue
            begins, joined = called, 0
            if child.depends_on is not None:
                begins, joined = ends[child.depends_on], heads[child.depends_on]
            own = _ChatTokens(
                spec, shared_tokens + turn.brief_tokens, chat.known * inherits, joined
            )
            ends[index] = begins + own.take(child.steps)
            now = max(now, ends[index])
            if reads_heads(planner, position):
                chat.joined += heads[index]
    turn.floor_s = now
    return chat.known


def reads_heads(planner: AgentWork, position: int) -> bool:
    """Whether the agents called after this step feed a prompt, rather than a tool or the answer."""
    return position + 1 < len(planner.steps) and planner.steps[position + 1].name == MODEL


class _ChatTokens:
    """The token counts of one chat as its steps go by."""

    def __init__(self, spec: ModelSpec, shared: int, known: int, joined: int) -> None:
        self.spec = spec
        self.shared = shared
        self.known = known
        self.joined = joined

    def take(self, steps: Sequence[StepWork]) -> float:
        total_s = 0.0
        for step in steps:
            if step.name == MODEL:
                if step.reset:
                    self.shared = self.known = self.joined = 0
                step.known_tokens = self.known
                step.new_tokens = self.joined + step.fresh_tokens
                step.prompt_tokens = (self.known or self.shared) + step.new_tokens
                step.warm_s = self.spec.alone_s(step.prompt_tokens, step.new_tokens, step.tokens)
                self.known, self.joined = step.prompt_tokens + step.tokens, 0
            else:
                self.joined += step.tokens + step.fresh_tokens
            total_s += step.warm_s
        return total_s
