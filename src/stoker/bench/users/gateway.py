"""Sessions whose agents and tools run at the user's end, and send only model calls to Stoker."""

import asyncio
from collections.abc import Mapping
from random import SystemRandom
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct

from stoker.bench.kit import MODEL_POOL, Kit, agent_label, sandbox_name, tenant_name
from stoker.bench.planning.work import SessionWork, TurnWork, watched_agents
from stoker.bench.records import WHOLE, Seen, digest, place_of, step_id
from stoker.bench.users.clients import Clients
from stoker.bench.users.viewer import Viewer
from stoker.bench.workload.offers import schema
from stoker.bench.workload.script import Actor, Task
from stoker.bench.workload.tools import ToolOrder, run_tool
from stoker.client import Provisional
from stoker.errors import Unavailable
from stoker.protocol.deltas import ToolDelta

_RETRY_S = 1.0
_BUSY = (408, 429, 502, 503, 504)
_encode = msgspec.json.encode


class _Function(Struct, gc=False):
    name: str = ""
    arguments: str = ""


class _Call(Struct, gc=False):
    id: str = ""
    type: str = "function"
    function: _Function = msgspec.field(default_factory=_Function)


class _Message(Struct, gc=False, omit_defaults=True):
    role: str | None = None
    content: str | None = None
    tool_calls: list[_Call] | None = None


class _Choice(Struct, gc=False):
    message: _Message | None = None
    delta: _Message | None = None
    finish_reason: str | None = None


class _Chunk(Struct, gc=False):
    choices: list[_Choice] = []


_decode = msgspec.json.Decoder(_Chunk).decode


class GatewayVisit:
    """A `Visit`. The user's machine has room for all its tools, and stores nothing."""

    def __init__(
        self, http: aiohttp.ClientSession, clients: Clients, kit: Kit, session: SessionWork
    ) -> None:
        self.http, self.kit, self.session = http, kit, session
        self.urls = clients.urls
        self.headers = {"X-Session-ID": f"session-{session.number}"}
        if token := clients.token_of(tenant_name(session.tenant)):
            self.headers["Authorization"] = f"Bearer {token}"
        self.viewer: Viewer | None = None
        self.watched: Mapping[int, str] = {}
        self._planner = _GatewayAgent(self, "planner")

    async def send(self, turn: TurnWork) -> None:
        """Nothing has to accept a turn."""

    async def answer(self, turn: TurnWork) -> str:
        step, answer = step_id(turn.session, turn.index), None
        self.watched = {n: agent_label(n) for n in watched_agents(self.session, turn)}
        self.viewer = Viewer(self.kit, step, self.watched)
        self._planner.note(step | WHOLE, 0)
        try:
            answer = await self._planner.plan(turn)
        finally:
            self.viewer.close(answered=answer is not None)
            self.viewer = None
        return answer

    async def audit(self) -> None:
        """Nothing was stored."""

    async def close(self) -> None:
        """Nothing was opened."""


class _GatewayAgent(Actor):
    def __init__(self, visit: GatewayVisit, name: str) -> None:
        super().__init__(visit.session, visit.kit.setup.bytes_per_token)
        self._visit = visit
        self._headers = {**visit.headers, "X-Agent-ID": name}
        self._incarnation = visit.kit.stamp()
        self._chat: list[bytes] = []
        self._call_id = ""
        self._workspace = 0

    def note(self, step: int, value: int) -> None:
        self._visit.kit.record_delivery(step, value, self._incarnation, 0.0)

    async def ask(self, step: int, messages: list[str], reset: bool) -> str:
        for text in messages:
            role = {"role": "tool", "tool_call_id": self._call_id}
            self._chat.append(
                _encode((role if self._call_id else {"role": "user"}) | {"content": text})
            )
            self._call_id = ""
        while (reply := await self._try(step)) is None:
            pass
        self._chat.append(_encode(reply))
        content, arguments, written = reply.content or "", "", ""
        for call in reply.tool_calls or ():
            self._call_id, arguments = call.id, call.function.arguments
            written = msgspec.json.decode(arguments)["text"]
        self.note(step, digest(content + arguments))
        return content + written

    async def use(self, tool: str, stateful: bool, order: ToolOrder) -> str:
        state = self._workspace if stateful else 0
        outcome, state = await run_tool(self._visit.kit, order, sandbox_name(0), state)
        self._workspace = state if stateful else self._workspace
        self.note(outcome.step, digest(outcome.text, outcome.stamp))
        return outcome.text

    async def delegate(self, tasks: list[Task]) -> list[str]:
        running: dict[int | None, asyncio.Task[str]] = {}

        async def develop(task: Task) -> str:
            needed = running.get(task.agent.depends_on)
            agent = _GatewayAgent(self._visit, f"{task.turn}-{task.index}")
            result = await agent.develop(task, await needed if needed else None)
            self.note(step_id(self.session.number, task.turn, task.index, WHOLE), digest(result))
            return result

        try:
            async with asyncio.TaskGroup() as group:
                running |= {task.index: group.create_task(develop(task)) for task in tasks}
        except* Unavailable as failures:
            raise failures.exceptions[0] from None
        return [done.result() for done in running.values()]

    async def _try(self, step: int) -> _Message | None:
        """None once it has waited after a failure that a patient client would try again."""
        visit, pause_s = self._visit, _RETRY_S / self._visit.kit.setup.speed
        label = visit.watched.get(place_of(step).agent)
        fields: dict[str, Any] = {"model": MODEL_POOL, "stream": bool(label)}
        if offered := self.session.offered_tools:
            fields["tools"] = [schema(n) for n in range(max(offered, len(self.session.tools)))]
        body = b'%b,"messages":[%b]}' % (_encode(fields)[:-1], b",".join(self._chat))
        url = f"{SystemRandom().choice(visit.urls)}/v1/chat/completions"
        try:
            async with visit.http.post(url, data=body, headers=self._headers) as got:
                if got.status == 200 and not label:
                    return _decode(await got.read()).choices[0].message
                if got.status == 200 and label and (reply := await self._read(got, step, label)):
                    return reply
                if got.status not in (200, *_BUSY):
                    raise Unavailable(f"the gateway answered {got.status}: {await got.text()}")
                pause_s = float(got.headers.get("Retry-After", pause_s))
                if got.status == 429:
                    opening = step_id(self.session.number, 0)
                    event = Seen.REFUSED if step == opening else Seen.REFUSED_ADMITTED
                    visit.kit.record_visit(event, opening, round(pause_s * 1000))
        except aiohttp.ClientError:
            pass
        await asyncio.sleep(pause_s)
        return None

    async def _read(self, got: aiohttp.ClientResponse, step: int, label: str) -> _Message | None:
        """None if the stream broke off."""
        viewer, call, texts, arguments = self._visit.viewer, _Call(), [], []
        offset, ended, rest = 0, False, b""
        assert viewer is not None
        while data := await got.content.readany():
            *events, rest = (rest + data).split(b"\n\n")
            chunks = (_decode(event[6:]) for event in events if event.startswith(b"data: {"))
            for choice in (choice for chunk in chunks for choice in chunk.choices):
                delta, ended = choice.delta or _Message(), ended or bool(choice.finish_reason)
                piece = Provisional(str(step), offset, delta.content or "", label=label)
                texts.append(piece.text)
                for part in delta.tool_calls or ():
                    call = part if part.id else call
                    piece.tool_call = ToolDelta(0, "", "", part.function.arguments)
                    arguments.append(part.function.arguments)
                if size := len(piece.text) + len(piece.tool_call or ""):
                    viewer.show(piece)
                    offset += size
        call.function.arguments = "".join(arguments)
        reply = _Message("assistant", "".join(texts) or None, [call] if call.id else None)
        return reply if ended else None
