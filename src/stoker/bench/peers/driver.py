"""The workload as a team would run it with no runtime: tasks, a router, and nothing durable."""

import asyncio
from collections.abc import Mapping, Sequence

import aiohttp
import msgspec
from msgspec import Struct

from stoker.bench.kit import MODEL_POOL, Kit, sandbox_name
from stoker.bench.peers.peer import Caller, Peer
from stoker.bench.records import WHOLE, digest, step_id
from stoker.bench.scenario import MODEL
from stoker.bench.script import Actor, Task
from stoker.bench.tools import Order, run_tool
from stoker.bench.work import Agent, Session, Turn
from stoker.errors import Unavailable

_RETRY_S = 1.0
_BUSY = (408, 429, 502, 503, 504)


class _Message(Struct, gc=False):
    content: str


class _Choice(Struct, gc=False):
    message: _Message


class _Completion(Struct, gc=False):
    choices: list[_Choice]


_decode_completion = msgspec.json.Decoder(_Completion).decode


class _Sandbox:
    """First come, first served."""

    def __init__(self, name: str, slots: int) -> None:
        self.name = name
        self.slots = asyncio.Semaphore(slots)
        self.runs = 0
        self.sessions = 0


class Driver:
    def __init__(
        self, peer: Peer, http: aiohttp.ClientSession, urls: Sequence[str], kit: Kit
    ) -> None:
        self.peer = peer
        self._http = http
        self._urls = urls
        self.kit = kit
        pool = peer.scenario.sandboxes
        self._sandboxes = [_Sandbox(sandbox_name(n), pool.slots) for n in range(pool.instances)]

    async def open(self, session: Session, first: Turn | None, ticket: str) -> "_Visit":
        return _Visit(self, session)

    def least_loaded(self) -> _Sandbox:
        return min(self._sandboxes, key=lambda sandbox: (sandbox.runs, sandbox.sessions))

    async def finish(self, session: int, agent: str) -> None:
        await self.peer.finish(self._http, self._urls[session % len(self._urls)], agent)

    async def complete(self, caller: Caller, messages: list[bytes]) -> str:
        """Tries until it is served, as a patient client would."""
        fields = msgspec.json.encode({"model": MODEL_POOL, **self.peer.fields(caller)})
        body = b'%b,"messages":[%b]}' % (fields[:-1], b",".join(messages))
        headers = self.peer.headers(caller)
        url = f"{self._urls[caller.session % len(self._urls)]}/v1/chat/completions"
        while True:
            pause_s = _RETRY_S / self.peer.speed
            try:
                async with self._http.post(url, data=body, headers=headers) as got:
                    reply = await got.read()
            except aiohttp.ClientError:
                await asyncio.sleep(pause_s)
                continue
            if got.status == 200:
                return _decode_completion(reply).choices[0].message.content
            if got.status not in _BUSY:
                raise Unavailable(f"the router answered {got.status}: {reply[:300]!r}")
            await asyncio.sleep(float(got.headers.get("Retry-After", pause_s)))


class _Visit:
    """A session's sandbox is chosen at its first turn, when loads mean something."""

    def __init__(self, driver: Driver, session: Session) -> None:
        self._driver = driver
        self._session = session
        self._planner: _Agent | None = None

    async def send(self, turn: Turn) -> None:
        """Nothing has to accept a turn."""

    async def answer(self, turn: Turn) -> str:
        if self._planner is None:
            self._planner = _Agent(self._driver, self._session, self._driver.least_loaded(), "plan")
            self._planner.sandbox.sessions += 1
        first = step_id(turn.session, turn.index)
        self._planner.note(first | WHOLE, 0)
        self._planner.expect(first, turn.agents[0], turn.index == self._session.turns - 1)
        return await self._planner.plan(turn)

    async def audit(self) -> None:
        """Nothing was stored."""

    async def close(self) -> None:
        if self._planner:
            self._planner.sandbox.sessions -= 1
            await self._driver.finish(self._session.number, self._planner.name)


class _Agent(Actor):
    def __init__(self, driver: Driver, session: Session, sandbox: _Sandbox, name: str) -> None:
        super().__init__(session, driver.kit.setup.bytes_per_token)
        self.sandbox = sandbox
        self.name = f"s{session.number}-{name}"
        self._role = "planner" if name == "plan" else "developer"
        self._driver = driver
        self._incarnation = driver.kit.stamp()
        self._chat: list[bytes] = []
        self._calls = 0
        self._workspace = 0
        self._next: dict[int, str] = {}
        self._last_call: int | None = None

    def expect(self, first: int, agent: Agent, ends: bool) -> None:
        """Note what follows each model call, for routers that take such hints."""
        names = [step.name for step in agent.steps] + ["wait"]
        self._next = {first + n: names[n + 1] for n, name in enumerate(names) if name == MODEL}
        self._last_call = max(self._next, default=None) if ends else None

    def note(self, step: int, value: int, waited_s: float = 0.0) -> None:
        self._driver.kit.record_delivery(step, value, self._incarnation, waited_s)

    async def ask(self, step: int, messages: list[str], reset: bool) -> str:
        if reset:
            self._chat = []
        self._chat += [_encode("user", message) for message in messages]
        session, last = self.session.number, step == self._last_call
        caller = Caller(session, self.name, self._role, self._calls, last, self._next[step])
        reply = await self._driver.complete(caller, self._chat)
        self._calls += 1
        self._chat.append(_encode("assistant", reply))
        self.note(step, digest(reply))
        return reply

    async def use(self, tool: str, stateful: bool, order: Order) -> str:
        kit, sandbox = self._driver.kit, self.sandbox
        asked_at, state = kit.wall(), self._workspace if stateful else 0
        sandbox.runs += 1
        try:
            async with sandbox.slots:
                waited_s = kit.wall() - asked_at
                outcome, state = await run_tool(kit, order, sandbox.name, state, int(stateful))
        finally:
            sandbox.runs -= 1
        if stateful:
            self._workspace = state
        self.note(outcome.step, digest(outcome.text, outcome.stamp), waited_s)
        return outcome.text

    async def delegate(self, tasks: list[Task]) -> list[str]:
        running: dict[int | None, asyncio.Task[str]] = {}
        try:
            async with asyncio.TaskGroup() as group:
                for task in tasks:
                    running[task.index] = group.create_task(self._develop(task, running))
        except* Unavailable as failures:
            raise failures.exceptions[0] from None
        return [done.result() for done in running.values()]

    async def _develop(self, task: Task, siblings: Mapping[int | None, asyncio.Task[str]]) -> str:
        needed = siblings.get(task.agent.depends_on)
        sibling = await needed if needed else None
        agent = _Agent(self._driver, self.session, self.sandbox, f"{task.turn}-{task.index}")
        first = step_id(self.session.number, task.turn, task.index)
        agent.expect(first, task.agent, ends=True)
        result = await agent.develop(task, sibling)
        self.note(first | WHOLE, digest(result))
        await self._driver.finish(self.session.number, agent.name)
        return result


def _encode(role: str, content: str) -> bytes:
    return msgspec.json.encode({"role": role, "content": content})
