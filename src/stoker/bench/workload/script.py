"""What the workload's agents say and do, whoever carries it out.

Each value feeds the next step's input, so a turn's answer depends on every step of its session.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import chain, pairwise
from typing import cast

from msgspec import Struct

from stoker.bench.planning.scenario import MODEL
from stoker.bench.planning.work import (
    HEAD_TOKENS,
    AgentWork,
    SessionWork,
    StepWork,
    TurnWork,
    reads_heads,
)
from stoker.bench.records import digest, step_id
from stoker.bench.workload.tools import ToolOrder
from stoker.standins.text import instruction, written

_STAMP_CHARS = 16
"""The start of a stand-in's text, which depends on all of its input."""

_shared_text = lru_cache(maxsize=4096)(written)


class Task(Struct, array_like=True, gc=False):
    """What the planner gives an agent."""

    session: SessionWork
    turn: int
    index: int
    brief_tokens: int
    agent: AgentWork
    plan_digest: int


def _with_next(steps: Iterable[StepWork]) -> Iterator[tuple[StepWork, StepWork | None]]:
    return cast(Iterator[tuple[StepWork, StepWork | None]], pairwise(chain(steps, [None])))


class Actor(ABC):
    """One agent: the planner of a session, or one that it called."""

    def __init__(self, session: SessionWork, bytes_per_token: int) -> None:
        self.session = session
        self._bytes_per_token = bytes_per_token
        self._messages: list[str] = []
        self._joined: list[str] = []
        self._last = ""
        self._share(f"kind {session.kind}", session.system_tokens)
        self._share(f"tenant {session.tenant}", session.tenant_tokens)

    @abstractmethod
    async def ask(self, step: int, messages: list[str], reset: bool) -> str:
        """Append these to the agent's chat, emptied first if `reset`, and return the reply."""

    @abstractmethod
    async def use(self, tool: str, stateful: bool, order: ToolOrder) -> str:
        """Run a tool, in the agent's own workspace if it is stateful."""

    @abstractmethod
    async def delegate(self, tasks: list[Task]) -> list[str]:
        """Have a new actor `develop` each task, side by side, and return the results in order.

        A task's `agent.depends_on` is the `index` of an earlier task, whose result it needs.
        """

    async def plan(self, turn: TurnWork) -> str:
        """Play the session's next turn, and return the answer."""
        planner = turn.agents[0]
        self._brief(turn.index, turn.brief_tokens)
        for position, (step, then) in enumerate(_with_next(planner.steps)):
            await self._take(step_id(turn.session, turn.index, 0, position), step, then)
            tasks = [
                Task(self.session, turn.index, index, turn.brief_tokens, agent, digest(self._last))
                for index, agent in enumerate(turn.agents)
                if index and agent.after_step == position
            ]
            if tasks and reads_heads(planner, position):
                self._joined += await self.delegate(tasks)
            elif tasks:
                self._last += "".join(await self.delegate(tasks))
        return self._last

    async def develop(self, task: Task, sibling: str | None) -> str:
        if self.session.style == "children":
            self._messages = []  # Its chat is a copy of the planner's.
        else:
            self._brief(task.turn, task.brief_tokens)
        self._last = f"{task.plan_digest} {sibling or ''}"
        if sibling:
            self._joined.append(sibling)
        first = step_id(self.session.number, task.turn, task.index)
        for position, (step, then) in enumerate(_with_next(self.steps_of(task))):
            await self._take(first + position, step, then)
        return self._last[: HEAD_TOKENS * self._bytes_per_token]

    def steps_of(self, task: Task) -> Iterator[StepWork]:
        return iter(task.agent.steps)

    def _text(self, seed: int | str, tokens: int) -> str:
        return written(seed, tokens, self._bytes_per_token, self.session.source_text)

    def _share(self, seed: str, tokens: int) -> None:
        if tokens:
            as_source = self.session.source_text
            self._messages.append(_shared_text(seed, tokens, self._bytes_per_token, as_source))

    def _brief(self, turn: int, tokens: int) -> None:
        if tokens:
            seed = f"brief {self.session.number} {turn}"
            self._messages.append(self._text(seed, tokens))

    async def _take(self, number: int, step: StepWork, then: StepWork | None) -> None:
        if step.reset:
            self._messages, self._joined = [], []
        if step.fresh_tokens:
            seed = number ^ digest(self._last)
            self._joined.insert(0, self._text(seed, step.fresh_tokens))
        if step.name != MODEL:
            order = ToolOrder(number, step.warm_s, step.tokens, self._last)
            self._last = await self.use(step.name, step.stateful, order)
            self._joined.append(self._last)
            return
        tools = self.session.tools
        called = tools.index(then.name) if then and then.name in tools else None
        # The instruction takes the place of the text's end, so the prompt has its planned size.
        order_text, body = instruction(step.tokens, f"{number:x}", called), "".join(self._joined)
        kept = max(_STAMP_CHARS, len(body) - len(order_text))
        messages = [*self._messages, body[:kept] + order_text]
        self._messages, self._joined = [], []
        self._last = await self.ask(number, messages, step.reset)
