"""Recorded sessions, one JSON object a line, turned into work."""

from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from random import Random
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from stoker.bench.planning.scenario import MODEL, Amount, Tokens
from stoker.bench.planning.work import AgentWork, StepWork
from stoker.errors import ConfigError

TRACE_KIND = "trace"
TRACE_TOOL = "tool"
THINK_MAX_S = 3600.0
LINE_CHARS_MAX = 64 << 20


class _ModelStep(Struct, tag="model", tag_field="kind"):
    new_tokens: Tokens
    output_tokens: Tokens
    reset: bool = False


class _ToolStep(Struct, tag="tool", tag_field="kind"):
    seconds: Amount


class _TracedAgent(Struct):
    steps: Annotated[list[_ModelStep | _ToolStep], Meta(min_length=1)]
    after_step: Tokens | None = None


class _Turn(Struct):
    think_s: Amount
    agents: Annotated[list[_TracedAgent], Meta(min_length=1)]

    def __post_init__(self) -> None:
        if any((agent.after_step or 0) >= len(self.agents[0].steps) for agent in self.agents):
            raise ValueError("`after_step` is past the parent's last step")


class Recorded(Struct):
    turns: Annotated[list[_Turn], Meta(min_length=1)]


def _read_sessions(lines: Iterable[str]) -> Iterator[Recorded]:
    decoder = msgspec.json.Decoder(Recorded, strict=False)
    for number, line in enumerate(lines, 1):
        if len(line) > LINE_CHARS_MAX:
            raise ValueError(f"line {number} is over the limit of {LINE_CHARS_MAX:,} characters")
        try:
            yield from decoder.decode_lines(line)
        except msgspec.DecodeError as error:
            raise ValueError(f"line {number}: {error}".replace("$[0]", "$")) from None


class Trace:
    def __init__(self, path: str, token_scale: float) -> None:
        try:
            with Path(path).open(encoding="utf-8-sig") as file:
                self.sessions = list(
                    _read_sessions(iter(partial(file.readline, LINE_CHARS_MAX + 1), ""))
                )
        except FileNotFoundError:
            raise ConfigError(
                f"load.trace: there is no {path}. No trace is bundled: make one as "
                "docs/scenarios.md says, and pass --set load.trace=FILE"
            ) from None
        except (OSError, ValueError) as error:
            raise ConfigError(f"load.trace: {path}: {error}") from None
        if not self.sessions:
            raise ConfigError(f"load.trace: {path} has no sessions")
        self._token_scale = token_scale
        self._thinks = [turn.think_s for each in self.sessions for turn in each.turns[1:]] or [0.0]

    def thinks(self, recorded: Recorded, rng: Random) -> list[float]:
        """The pause before each turn."""
        pauses = [rng.choice(self._thinks), *(turn.think_s for turn in recorded.turns[1:])]
        return [min(THINK_MAX_S, pause) for pause in pauses]

    def agents(self, recorded: Recorded, index: int) -> list[AgentWork]:
        return [
            AgentWork(self._steps(agent), agent.after_step or 0)
            for agent in recorded.turns[index].agents
        ]

    def context_before(self, recorded: Recorded, index: int) -> int:
        """The main agent's tokens when turn `index` begins."""
        tokens = 0
        for turn in recorded.turns[:index]:
            for step in turn.agents[0].steps:
                if isinstance(step, _ModelStep):
                    kept = 0 if step.reset else tokens
                    tokens = kept + self._prompt_tokens(step) + max(1, step.output_tokens)
        return tokens

    def _prompt_tokens(self, step: _ModelStep) -> int:
        return max(1, round(step.new_tokens * self._token_scale))

    def _steps(self, agent: _TracedAgent) -> list[StepWork]:
        steps: list[StepWork] = []
        for step in agent.steps:
            if isinstance(step, _ToolStep):
                steps.append(StepWork(TRACE_TOOL, 1, step.seconds))
                continue
            fresh = self._prompt_tokens(step)
            if steps and steps[-1].name == TRACE_TOOL and not step.reset:
                steps[-1].tokens, fresh = fresh, 0
            output = max(1, step.output_tokens)
            steps.append(StepWork(MODEL, output, fresh_tokens=fresh, reset=step.reset))
        return steps
