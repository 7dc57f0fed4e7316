"""The agents' loop as each framework runs it. A framework is imported only if a kind names it.

The framework holds the chat, calls the model and picks the tool. That tool hands the reply to the
workload's script, which runs the Stoker tool and gives back the next message.
"""

import asyncio
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, Literal

import stoker
from stoker.bench.workload.offers import description

_TURNS_MAX = 1 << 16
_Mode = Literal["read", "write", "append"]

Said = tuple[str, str | None]
"""A reply's content, and the argument of its tool call if it has one."""


class Framework(ABC):
    """One kind's agent. It offers `names`, which the model calls, and then `spares`."""

    durable: Callable[[Any], Any]

    @abstractmethod
    def __init__(
        self, model: stoker.Model, names: Sequence[str], spares: Sequence[Any]
    ) -> None: ...

    @abstractmethod
    async def run(self, history: list[Any], texts: list[str]) -> tuple[str, list[Any]]:
        """Until a reply calls no tool. Returns that reply, and the history with it."""


class Conversation:
    """Turns a framework's loop inside out, so that the script can ask for one reply at a time."""

    def __init__(self, framework: Framework) -> None:
        self.content = ""
        """Of the last reply, for a framework that does not show it to tools."""
        self._framework = framework
        self._history: list[Any] = []
        self._running: asyncio.Task[None] | None = None
        self._replied: asyncio.Future[Said]
        self._result: asyncio.Future[str] | None = None

    async def ask(self, texts: list[str]) -> Said:
        self._replied = asyncio.get_running_loop().create_future()
        result, self._result = self._result, None
        if result:
            result.set_result("".join(texts))
        else:
            self._running = asyncio.create_task(self._run(texts))
        return await self._replied

    async def called(self, content: str, text: str) -> str:
        self._replied.set_result((content, text))
        self._result = asyncio.get_running_loop().create_future()
        return await self._result

    async def close(self) -> None:
        """If the last step was a tool's, the framework still waits for its result."""
        if self._running and self._running.cancel():
            with suppress(asyncio.CancelledError):
                await self._running

    async def _run(self, texts: list[str]) -> None:
        _CONVERSATION.set(self)
        try:
            content, self._history = await self._framework.run(self._history, texts)
        except Exception as error:
            self._replied.set_exception(error)
        else:
            self._replied.set_result((content, None))


_CONVERSATION = ContextVar[Conversation]("conversation")


class _OpenAIAgents(Framework):
    def __init__(self, model: stoker.Model, names: Sequence[str], spares: Sequence[Any]) -> None:
        import agents

        from stoker.integrations import openai_agents as adapter

        class Hooks(agents.AgentHooks[Any]):
            async def on_llm_end(self, context: Any, agent: Any, response: Any) -> None:
                texts = map(agents.ItemHelpers.extract_last_text, response.output)
                _CONVERSATION.get().content = "".join(filter(None, texts))

        async def tool(text: str, path: str = "", limit: int = 100, mode: _Mode = "read") -> str:
            conversation = _CONVERSATION.get()
            return await conversation.called(conversation.content, text)

        own = [
            agents.function_tool(tool, name_override=name, description_override=description(name))
            for name in names
        ]
        tools: list[Any] = [*own, *map(adapter.tool, spares)]
        agents.set_tracing_disabled(True)
        self.durable, self._runner = adapter.durable, agents.Runner
        self._agent = agents.Agent("coder", model=adapter.model(model), tools=tools, hooks=Hooks())

    async def run(self, history: list[Any], texts: list[str]) -> tuple[str, list[Any]]:
        given: list[Any] = [*history, *({"role": "user", "content": text} for text in texts)]
        result = await self._runner.run(self._agent, given, max_turns=_TURNS_MAX)
        return result.final_output, result.to_input_list()


class _LangGraph(Framework):
    def __init__(self, model: stoker.Model, names: Sequence[str], spares: Sequence[Any]) -> None:
        from langchain.agents import create_agent
        from langchain.tools import ToolRuntime
        from langchain.tools import tool as as_tool

        from stoker.integrations import langgraph as adapter

        async def tool(
            runtime: ToolRuntime, text: str, path: str = "", limit: int = 100, mode: _Mode = "read"
        ) -> str:
            return await _CONVERSATION.get().called(runtime.state["messages"][-1].content, text)

        own = [as_tool(name, description=description(name))(tool) for name in names]
        os.environ["LANGSMITH_TRACING"] = "false"
        self.durable = adapter.durable
        self._graph: Any = create_agent(adapter.model(model), [*own, *map(adapter.tool, spares)])

    async def run(self, history: list[Any], texts: list[str]) -> tuple[str, list[Any]]:
        given, limits = {"messages": [*history, *texts]}, {"recursion_limit": _TURNS_MAX}
        messages = (await self._graph.ainvoke(given, limits))["messages"]
        return messages[-1].content, messages


class _PydanticAI(Framework):
    def __init__(self, model: stoker.Model, names: Sequence[str], spares: Sequence[Any]) -> None:
        from pydantic_ai import Agent, RunContext, Tool

        from stoker.integrations import pydantic_ai as adapter

        async def tool(
            context: RunContext, text: str, path: str = "", limit: int = 100, mode: _Mode = "read"
        ) -> str:
            reply: Any = context.messages[-1]
            return await _CONVERSATION.get().called(reply.text or "", text)

        own = [Tool(tool, name=name, description=description(name)) for name in names]
        tools: list[Any] = [*own, *map(adapter.tool, spares)]
        self.durable = adapter.durable
        self._agent = Agent(adapter.model(model), tools=tools, name="coder")

    async def run(self, history: list[Any], texts: list[str]) -> tuple[str, list[Any]]:
        from pydantic_ai import ModelRequest, UsageLimits, UserPromptPart

        earlier = [*history, *(ModelRequest([UserPromptPart(text)]) for text in texts[:-1])]
        result = await self._agent.run(
            texts[-1], message_history=earlier, usage_limits=UsageLimits(request_limit=None)
        )
        return result.output, result.all_messages()


FRAMEWORKS: dict[str, type[Framework]] = {
    "openai-agents": _OpenAIAgents,
    "langgraph": _LangGraph,
    "pydantic-ai": _PydanticAI,
}
