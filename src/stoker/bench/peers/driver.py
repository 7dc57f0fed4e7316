"""The workload as a team would run it with no runtime: tasks, a router, and nothing durable."""

import asyncio
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

import aiohttp
import msgspec
from msgspec import Struct

from stoker.bench.kit import MODEL_POOL, Kit, sandbox_name
from stoker.bench.peers.peer import Peer, RoutingHints
from stoker.bench.planning.scenario import MODEL
from stoker.bench.planning.work import AgentWork, SessionWork, TurnWork
from stoker.bench.records import WHOLE, Seen, digest, place_of, step_id
from stoker.bench.workload.script import Actor, Task
from stoker.bench.workload.tools import ToolOrder, run_tool
from stoker.errors import Unavailable

_RETRY_S = 1.0
_PLANNER = "planner"
_BUSY = (408, 429, 502, 503, 504)


class _PeerMessage(Struct, gc=False):
    content: str


class _PeerChoice(Struct, gc=False):
    message: _PeerMessage


class _Completion(Struct, gc=False):
    choices: list[_PeerChoice]


_decode_completion = msgspec.json.Decoder(_Completion).decode


class _Sandbox:
    """First come, first served."""

    def __init__(self, name: str, slots: int) -> None:
        self.name = name
        self.slots = asyncio.Semaphore(slots)
        self.runs = 0
        self.turns = 0


class Driver:
    def __init__(
        self, peer: Peer, http: aiohttp.ClientSession, urls: Sequence[str], kit: Kit
    ) -> None:
        self.peer = peer
        self.own_refusals = 0
        self._http = http
        self._urls = urls
        self._developers = dict.fromkeys(urls, 0)
        self.kit = kit
        pool = peer.scenario.sandboxes
        self._sandboxes = [_Sandbox(sandbox_name(n), pool.slots) for n in range(pool.instances)]

    async def open(self, session: SessionWork, first: TurnWork | None, ticket: str) -> "_PeerVisit":
        return _PeerVisit(self, session)

    def least_loaded(self) -> _Sandbox:
        return min(self._sandboxes, key=lambda sandbox: (sandbox.runs, sandbox.turns))

    def router_of(self, session: SessionWork) -> str:
        return self._urls[session.number % len(self._urls)]

    @contextmanager
    def developer_router(self, session: SessionWork) -> Iterator[str]:
        """Where each router has servers of its own, keep their loads even."""
        url = self.router_of(session)
        if self.peer.options.get("spreads"):
            url = min(url, *self._urls, key=self._developers.__getitem__)
        self._developers[url] += 1
        try:
            yield url
        finally:
            self._developers[url] -= 1

    async def finish(self, router: str, agent: str) -> None:
        await self.peer.finish(self._http, router, agent)

    async def complete(self, router: str, caller: RoutingHints, messages: list[bytes]) -> str:
        """Tries until it is served, as a patient client would."""
        fields = msgspec.json.encode({"model": MODEL_POOL, **self.peer.fields(caller)})
        body = b'%b,"messages":[%b]}' % (fields[:-1], b",".join(messages))
        headers = self.peer.headers(caller)
        url = f"{router}/v1/chat/completions"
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
            pause_s = float(got.headers.get("Retry-After", pause_s))
            if got.status == 429 and self.peer.has_admission_control:
                self._record_refusal(caller, pause_s)
            await asyncio.sleep(pause_s)

    def _record_refusal(self, caller: RoutingHints, pause_s: float) -> None:
        opens = caller.role == _PLANNER and not caller.step
        event = Seen.REFUSED if opens else Seen.REFUSED_ADMITTED
        self.kit.record_visit(event, step_id(caller.session, 0), round(pause_s * 1000))
        self.own_refusals += 1


class _PeerVisit:
    """Each turn chooses a sandbox anew. Its agents' workspaces are new, so none has to move."""

    def __init__(self, driver: Driver, session: SessionWork) -> None:
        self._driver = driver
        self._session = session
        self._planner: _PeerAgent | None = None

    async def send(self, turn: TurnWork) -> None:
        """Nothing has to accept a turn."""

    async def answer(self, turn: TurnWork) -> str:
        driver, session = self._driver, self._session
        sandbox = driver.least_loaded()
        if self._planner is None:
            self._planner = _PeerAgent(driver, session, sandbox, driver.router_of(session), "plan")
        self._planner.sandbox = sandbox
        first = step_id(turn.session, turn.index)
        self._planner.note(first | WHOLE, 0)
        self._planner.expect(first, turn.agents[0], turn.index == session.turns - 1)
        sandbox.turns += 1
        try:
            return await self._planner.plan(turn)
        finally:
            sandbox.turns -= 1

    async def audit(self) -> None:
        """Nothing was stored."""

    async def close(self) -> None:
        if self._planner:
            await self._driver.finish(self._planner.router, self._planner.name)


class _PeerAgent(Actor):
    def __init__(
        self, driver: Driver, session: SessionWork, sandbox: _Sandbox, router: str, name: str
    ) -> None:
        super().__init__(session, driver.kit.setup.bytes_per_token)
        self.sandbox = sandbox
        self.router = router
        self.name = f"s{session.number}-{name}"
        self._role = _PLANNER if name == "plan" else "developer"
        self._driver = driver
        self._incarnation = driver.kit.stamp()
        self._chat: list[bytes] = []
        self._calls = 0
        self._workspace = 0
        self._next: dict[int, str] = {}
        self._last_call: int | None = None

    def expect(self, first: int, agent: AgentWork, ends: bool) -> None:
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
        caller = RoutingHints(session, self.name, self._role, self._calls, last, self._next[step])
        reply = await self._driver.complete(self.router, caller, self._chat)
        self._calls += 1
        self._chat.append(_encode("assistant", reply))
        self.note(step, digest(reply))
        return reply

    async def use(self, tool: str, stateful: bool, order: ToolOrder) -> str:
        kit, sandbox = self._driver.kit, self.sandbox if stateful else self._driver.least_loaded()
        asked_at, state = kit.wall(), self._workspace if stateful else 0
        # Each turn chooses its sandbox, so each is a later holder of the session's workspaces.
        holder = place_of(order.step).turn + 1 if stateful else 0
        sandbox.runs += 1
        try:
            async with sandbox.slots:
                waited_s = kit.wall() - asked_at
                outcome, state = await run_tool(kit, order, sandbox.name, state, holder)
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
        first = step_id(self.session.number, task.turn, task.index)
        with self._driver.developer_router(self.session) as router:
            name = f"{task.turn}-{task.index}"
            agent = _PeerAgent(self._driver, self.session, self.sandbox, router, name)
            agent._chat = list(self._chat) if self.session.style == "children" else []
            agent.expect(first, task.agent, ends=True)
            result = await agent.develop(task, sibling)
        self.note(first | WHOLE, digest(result))
        await self._driver.finish(router, agent.name)
        return result


def _encode(role: str, content: str) -> bytes:
    return msgspec.json.encode({"role": role, "content": content})
