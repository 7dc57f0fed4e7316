"""The workload's agents in the rig. They follow the plan, and say nothing."""

import asyncio
from collections.abc import Sequence
from random import Random

from stoker.bench.analysis import losses
from stoker.bench.kit import MODEL_POOL, ROOT_AGENT, Kit
from stoker.bench.planning.layout import check_fits
from stoker.bench.planning.scenario import MODEL
from stoker.bench.planning.work import SessionWork, StepWork, TurnWork
from stoker.bench.records import WHOLE, RowWriter, step_id
from stoker.bench.rig.chats import BlankChat
from stoker.bench.rig.hosts import RigHost, SandboxLease
from stoker.bench.rig.steps import RigStep, add_losses
from stoker.config import SANDBOX_POOL
from stoker.policy.interface import AgentInfo, TurnInfo
from stoker.standins.spec import ModelSpec


class RigService:
    """What the users talk to."""

    own_refusals = 0

    def __init__(
        self, hosts: Sequence[RigHost], kit: Kit, spec: ModelSpec, lost: RowWriter, salted: bool
    ) -> None:
        self.kit = kit
        self.spec = spec
        self.lost = lost
        self.salted = salted
        """Tenants have tokens, so they share no prefix in a cache."""
        self.working: dict[_RigVisit, None] = {}
        self._hosts = hosts

    async def open(self, session: SessionWork, first: TurnWork | None, ticket: str) -> "_RigVisit":
        host = Random(session.number).choice(self._hosts)
        await host.admit(f"tenant-{session.tenant}", ticket)
        return _RigVisit(self, host, session, opened_by_turn=first is not None)

    def record_unfinished(self) -> None:
        for visit in self.working:
            visit.record_losses()


class _RigVisit:
    def __init__(
        self, service: RigService, host: RigHost, session: SessionWork, opened_by_turn: bool
    ) -> None:
        self.service = service
        self.host = host
        self.session = session
        self._name = f"session-{session.number}"
        self._planner = _RigAgent(self, self._name)
        self._developers: dict[_RigAgent, None] = {}
        self._quiet_s: float | None = None
        """When its last turn ended."""
        self._opening, self._let_in_at = 0, 0.0
        host.leases[self._name] = SandboxLease()
        if not opened_by_turn:  # To a host, a session's start is a turn with no steps.
            self._end(self._begin())

    async def send(self, turn: TurnWork) -> None:
        """`answer` plays it."""

    async def answer(self, turn: TurnWork) -> str:
        service, planner = self.service, self._planner
        check_fits([turn], service.spec)
        self._opening, self._let_in_at = step_id(turn.session, turn.index), service.kit.wall()
        service.working[self], planner.lost = None, [0.0] * len(losses.CAUSES)
        await planner.commit(self._opening | WHOLE)
        planner.begin(info := self._begin(), None, ROOT_AGENT)
        planner.brief(turn)
        called: dict[int, list[int]] = {}
        for index, agent in enumerate(turn.agents[1:], 1):
            called.setdefault(agent.after_step, []).append(index)
        for position, step in enumerate(turn.agents[0].steps):
            await planner.take(self._opening + position, step)
            if position in called:
                await self._delegate(turn, called[position])
        self.host.policy.agent_ended(planner.info, True, self.host.now())
        self._end(info)
        self.record_losses()
        del service.working[self]
        return ""

    async def audit(self) -> None:
        """Nothing was stored."""

    async def close(self) -> None:
        self._planner.end_chat()
        del self.host.leases[self._name]

    def record_losses(self) -> None:
        """If the turn is unfinished, they are those of its agent that has lost the most."""
        lost = max((each.lost_so_far() for each in (self._planner, *self._developers)), key=sum)
        self.service.lost.add(self._opening, *lost, self._let_in_at)

    def _begin(self) -> TurnInfo:
        host, now, quiet_s = self.host, self.host.now(), self._quiet_s
        info = TurnInfo(
            self._name, f"tenant-{self.session.tenant}", ROOT_AGENT, now, quiet_s is None,
            idle_s=0.0 if quiet_s is None else now - quiet_s,
        )  # fmt: skip
        host.policy.turn_began(info, now)
        return info

    def _end(self, info: TurnInfo) -> None:
        self._quiet_s = now = self.host.now()
        self.host.policy.turn_ended(info, True, now)
        self.host.leases[self._name] = SandboxLease()  # No workspace outlives its turn.

    async def _delegate(self, turn: TurnWork, indexes: list[int]) -> None:
        tasks: dict[int | None, asyncio.Task[list[float]]] = {}
        async with asyncio.TaskGroup() as group:
            for index in indexes:
                needed = tasks.get(turn.agents[index].depends_on)
                tasks[index] = group.create_task(self._develop(turn, index, needed))

    async def _develop(
        self, turn: TurnWork, index: int, needed: asyncio.Task[list[float]] | None
    ) -> list[float]:
        """Returns what was lost up to its end. The last to end leaves that to the planner."""
        planner, first = self._planner, step_id(turn.session, turn.index, index)
        lost = await needed if needed else planner.lost
        agent = _RigAgent(self, f"{self._name}/{turn.index}.{index}")
        self._developers[agent], agent.lost = None, lost.copy()
        agent.begin(planner.info.turn, planner.info, "developer")
        agent.brief(turn)
        for position, step in enumerate(turn.agents[index].steps):
            await agent.take(first + position, step)
        await agent.commit(first | WHOLE)
        agent.end_chat()
        self.host.policy.agent_ended(agent.info, True, self.host.now())
        del self._developers[agent]
        planner.lost = agent.lost
        return agent.lost


class _RigAgent:
    """Its messages have the sizes that `workload.script.Actor` gives them."""

    info: AgentInfo
    lost: list[float]
    """In this turn, by the chain of steps that leads to its next one."""

    def __init__(self, visit: _RigVisit, name: str) -> None:
        self._host, self._kit, session = visit.host, visit.service.kit, visit.session
        salt = f"tenant-{session.tenant}" if visit.service.salted else ""
        self._chat = self._host.chats[name] = BlankChat(name, visit.service.spec, salt)
        self._step: RigStep | None = None
        self._steps_done = 0
        self._workspace: str | None = None
        self._share(f"kind {session.kind}", session.system_tokens)
        self._share(f"tenant {session.tenant}", session.tenant_tokens)

    def begin(self, turn: TurnInfo, parent: AgentInfo | None, name: str) -> None:
        self.info = AgentInfo(turn, parent, name, self._steps_done)
        self._host.policy.agent_began(self.info, self._host.now())

    def brief(self, turn: TurnWork) -> None:
        self._share(f"brief {turn.session} {turn.index}", turn.brief_tokens)

    async def take(self, number: int, plan: StepWork) -> None:
        host, chat = self._host, self._chat
        if plan.name == MODEL:
            if plan.reset:
                chat.clear()
            chat.add(str(number), plan.prompt_tokens - chat.tokens)
            step = RigStep(self.info, MODEL_POOL, MODEL_POOL, host.now(), args=b"{}")
            step.chat, step.transcript, step.blank = chat.name, chat.transcript, chat
            step.earlier, step.cache_salt = [], chat.cache_salt
            step.reply = chat.compose("assistant", "reply", plan.tokens)
        else:
            step = RigStep(self.info, SANDBOX_POOL, plan.name, host.now(), plan.stateful)
        step.number, step.plan, step.workspace, self._step = number, plan, self._workspace, step
        host.submit(step)
        timing = await step.done
        self._step, self._steps_done = None, self._steps_done + 1
        self._kit.record_delivery(number, 0, 0, timing.gated_s + timing.queued_s)
        add_losses(self.lost, step, host.now())
        if step.chat is not None:
            chat.transcript.append(step.reply)
            chat.home, chat.home_count = step.instance, len(chat.transcript.messages)
        elif step.stateful:
            self._workspace = step.instance

    async def commit(self, number: int) -> None:
        """Wait for a request or an agent's result to be stored."""
        await asyncio.sleep(self._host.commit_s)
        self.lost[losses.COMMITS] += self._host.commit_s
        self._kit.record_delivery(number, 0, 0, 0.0)
        self._host.poll_soon()

    def end_chat(self) -> None:
        chat = self._host.chats.pop(self._chat.name)
        if chat.home is not None:
            self._host.policy.chat_ended(chat.name, chat.home, self._host.now())

    def lost_so_far(self) -> list[float]:
        lost, now = self.lost.copy(), self._host.now()
        if step := self._step:
            sent_s = step.sent_s if step.instance else now
            lost[losses.GATE] += sent_s - step.ready_s
            lost[losses.UNFINISHED_STEP] += max(0.0, now - sent_s - step.plan.warm_s)
        return lost

    def _share(self, label: str, tokens: int) -> None:
        if tokens:
            self._chat.add(label, tokens)
