"""The expected answers: the script run one step after another, with no runtime and no cache."""

from copy import copy

from stoker.bench.planning.work import SessionWork, TurnWork
from stoker.bench.workload.script import Actor, Task
from stoker.bench.workload.tools import ToolOrder, work_out
from stoker.standins.text import Conversation, find_instruction


class Reference(Actor):
    def __init__(
        self, session: SessionWork, bytes_per_token: int, source_text: bool = False
    ) -> None:
        super().__init__(session, bytes_per_token)
        self._chat = Conversation(bytes_per_token, session.source_text)
        self._source_text = source_text
        self._workspace = 0

    def answer(self, turn: TurnWork) -> str:
        """Call this with each of the session's turns, in order."""
        try:
            self.plan(turn).send(None)
        except StopIteration as finished:
            return str(finished.value)
        raise AssertionError("nothing in a sequential run waits")

    def child(self) -> "Reference":
        child = Reference(self.session, self._bytes_per_token, self._source_text)
        if self.session.style == "children":
            child._chat = copy(self._chat)
        return child

    async def ask(self, step: int, messages: list[str], reset: bool) -> str:
        if reset:
            self._chat = Conversation(self._bytes_per_token, self.session.source_text)
        for message in messages:
            self._chat.add(message)
        told = find_instruction(messages[-1].encode())
        assert told is not None
        return self._chat.reply(told.reply_tokens)

    async def use(self, tool: str, stateful: bool, order: ToolOrder) -> str:
        result, state = work_out(
            order, self._workspace if stateful else 0, self._bytes_per_token, self._source_text
        )
        if stateful:
            self._workspace = state
        return result

    async def delegate(self, tasks: list[Task]) -> list[str]:
        results: dict[int | None, str] = {}
        for task in tasks:
            sibling = results.get(task.agent.depends_on)
            results[task.index] = await self.child().develop(task, sibling)
        return list(results.values())
