"""Direct calls as steps. Each is the only step of a session that is never stored.

So the policy, retries, moves and reconciliation treat one like any other step. Its result goes to
the waiting client instead of the ledger, and no other host ever takes it over.
"""

from itertools import count
from math import inf

from msgspec.structs import replace

from stoker.host.core.dispatch import Dispatch
from stoker.host.core.effects import AnswerCaller, Outbox
from stoker.host.core.events import CallerLeft, DirectCalled
from stoker.host.core.proposals import Proposals
from stoker.host.core.salts import Salts
from stoker.host.core.state import (
    HELD,
    OVER,
    UNPLACED,
    AgentState,
    DirectCaller,
    FutureState,
    HostState,
    SessionState,
    StepState,
)
from stoker.host.storage.history import History
from stoker.host.storage.records import ROOT, Opened
from stoker.policy.interface import AgentInfo, TurnInfo, root_for
from stoker.protocol.outcomes import OK, Result, failed
from stoker.protocol.requests import GATEWAY_AGENT, Span
from stoker.workflow.calls import LOOP_RULES, Call, CallKind

RETRIES = 2
CHECK_S = 5.0
UNSERVED_S = 60.0
"""A call that has found no server for this long fails, since another host may reach one."""


def no_server() -> Result:
    said = f"this host has reached no server of the model for {UNSERVED_S:g} s"
    return failed("Unavailable", said)


def root_of(pool: str) -> str:
    """The name under which the policy learns about these sessions."""
    return root_for(GATEWAY_AGENT, pool)


class DirectSteps:
    def __init__(
        self,
        state: HostState,
        outbox: Outbox,
        dispatch: Dispatch,
        salts: Salts,
        proposals: Proposals,
    ) -> None:
        self._proposals = proposals
        self._state = state
        self._outbox = outbox
        self._dispatch = dispatch
        self._salts = salts
        self._numbers = count()
        self._unserved_s: dict[StepState, float] = {}
        """For how long each gateway call, with a key or not, has been seen to have no server."""
        self._checked_s = -inf

    def begin(self, event: DirectCalled) -> None:
        state, caller, request = self._state, event.caller, event.call
        now, wall, tenant, pool = state.now, state.wall, request.tenant, request.pool
        opened = Opened(event.session, tenant, GATEWAY_AGENT, b"", "", LOOP_RULES, wall)
        history = History(opened, wall, wall, 0)
        session = SessionState(opened.uid, opened.uid, tenant, event.shard, history, None, now)
        session.salt, session.caller = self._salts.of(tenant, tenant in state.ever_private), caller
        name = f"{-event.shard.number:x}-{next(self._numbers)}/{ROOT}"
        agent = AgentState(history.first_start(opened.uid), "", session, name, None)
        turn = TurnInfo(opened.uid, tenant, root_of(pool), now, event.first, event.idle_s)
        turn.made_tokens = event.made_tokens
        info = AgentInfo(turn, None, turn.root, len(request.replies))
        state.policy.turn_began(turn, now)
        state.policy.agent_began(info, now)
        call = Call(
            0, CallKind.MODEL, pool, request.options, 0, wall, retries=RETRIES, chat=event.chat
        )
        step = StepState(
            info, FutureState(agent, call, Span(ROOT, 0, "model", pool, (), wall), now)
        )
        caller.step, step.chat = step, event.chat_name
        self._dispatch.submit(step)
        self._dispatch.flush()

    def answer(self, caller: DirectCaller) -> None:
        step = caller.step
        assert step is not None and step.result is not None
        self._dispatch.finish_answered([step])
        result = step.result
        if result.cache_shared:  # This would tell one tenant what another has asked.
            result.timing = replace(result.timing, cached_tokens=-1)
        self._end(caller, result)

    def leave(self, event: CallerLeft) -> None:
        self._end(event.caller, None)

    def fail(self, caller: DirectCaller, message: str) -> None:
        """Another host may be able to serve it."""
        self._end(caller, failed("Unavailable", message))

    def tick(self) -> None:
        now = self._state.now
        if now < self._checked_s + CHECK_S:
            return
        self._checked_s = now
        self._unserved_s = {
            step: self._unserved_s.get(step, 0.0) + CHECK_S
            for step in self._state.steps.values()
            if step.chat and step.session.is_gateway and not self._is_served(step)
        }
        for step in [step for step, for_s in self._unserved_s.items() if for_s > UNSERVED_S]:
            if step.session.caller is not None:
                self._end(step.session.caller, no_server())
            elif step.phase is UNPLACED:
                self._proposals.resolve(step, no_server())

    def _is_served(self, step: StepState) -> bool:
        server = self._state.fleet.servers.get(step.instance or "")
        # One that drains, or takes no more work, still finishes what it has.
        in_touch = server is not None and not server.lost and server.node.reports(self._state.now)
        return step.phase is HELD or (in_touch and step.phase is not UNPLACED)

    def _end(self, caller: DirectCaller, result: Result | None) -> None:
        state, step, caller.step = self._state, caller.step, None
        if step is None:
            return
        if step.phase is not OVER:
            self._dispatch.finish(step, drop=True)
        caller.instance = step.instance
        state.chats.pop(step.chat or "", None)
        finished = result is not None and result.status is OK
        state.policy.agent_ended(step.agent, finished, state.now)
        state.policy.turn_ended(step.agent.turn, finished, state.now)
        state.counters["direct_calls"] += 1
        if result is not None:
            self._outbox.append(AnswerCaller(caller, result))
