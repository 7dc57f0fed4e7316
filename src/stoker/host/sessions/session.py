"""A session in a host's memory: it proposes records, and acts on them once they have committed."""

from __future__ import annotations

import logging
from collections import deque
from collections.abc import Callable
from math import inf
from typing import TYPE_CHECKING, Any

from stoker.host.sessions.agents import ROOT, Agents
from stoker.host.sessions.binder import Binder
from stoker.host.sessions.futures import Future, Step
from stoker.host.storage.history import History
from stoker.host.storage.records import (
    Delivered,
    Emitted,
    Finished,
    Halted,
    Opened,
    Posted,
    Rebound,
    Record,
    Restarted,
    Row,
)
from stoker.limits import SESSION_BYTES_MAX
from stoker.policy.interface import TurnInfo
from stoker.protocol.outcomes import Entry, Failure, Result, Status, failed
from stoker.protocol.requests import Provisional, Span, State
from stoker.workflow.calls import KNOWN_LOOP_RULES, Blocking, Parked

if TYPE_CHECKING:
    from stoker.host.runtime import Runtime
    from stoker.host.shards.shard import Shard

logger = logging.getLogger(__name__)

LONG_SLEEP_S = 30.0
"""A session that only sleeps, for longer than this, has ended its turn."""
CALM_S = 0.3
"""After an agent has blocked, no session starts for this long, so that the host can beat."""
SKEW_S = 1.0
"""A record from further in the future than this was made on a clock that is ahead of ours."""
LISTENING_S = 60.0
PROVISIONAL_MAX = 4096


class Session:
    __slots__ = (
        "_listened_s", "_origin", "_quiet_since", "_rt", "agents", "binder", "finishing",
        "history", "id", "opened", "orphans", "parked", "posting", "provisional",
        "provisional_cursor", "row", "shard", "spans", "tenant", "touched_s", "turn", "turn_s",
        "uid", "unclaimed_messages", "unfolded", "unsettled",
    )  # fmt: skip

    def __init__(
        self, runtime: Runtime, shard: Shard, id: str, history: History, row: Row | None
    ) -> None:
        self.id = id
        self.uid = history.opened.uid
        self.tenant = history.opened.tenant
        self.shard = shard
        self.history = history
        self.row = row
        """As last stored."""
        self.opened = True
        """False until `Opened` has committed."""
        self.unfolded: list[Record] = []
        self.unsettled = 0
        """Records proposed, bindings aside, that have not committed."""
        self.unclaimed_messages = len(history.inbox)
        self.posting: set[str] = set()
        self.finishing = history.finished is not None
        self.parked = Failure("Parked", history.halted) if history.halted else None
        self.agents: Agents | None = None
        self.orphans: list[Step] | None = None
        """While a takeover replays it: its steps, which controllers may still hold."""
        self.binder = Binder(runtime, self)
        self.turn: TurnInfo | None = None
        self.turn_s = row.turn_s if row else 0.0
        self.spans: list[Span] = []
        self.touched_s = runtime.now()
        self.provisional: deque[Provisional] | None = None
        self.provisional_cursor = 0
        self._listened_s = 0.0
        self._quiet_since = history.updated_at
        self._origin = -inf
        """What its own clock would have shown when the loop's showed 0."""
        self._rt = runtime

    @property
    def state(self) -> State:
        if self.history.finished is not None:
            return self.history.finished.state
        if self.parked is not None:
            return "parked"
        return "working" if self.turn is not None or self.unsettled else "waiting"

    @property
    def recovering(self) -> bool:
        return self.orphans is not None

    def wall(self) -> float:
        """The host's time, unless the session has seen a later one. Then it counts on from there:
        its agents' clocks never go back, and if they stood still no timer would be on time."""
        now, latest = self._rt.now(), self.history.updated_at
        wall = max(self._rt.wall(), self._origin + now)
        if latest > wall + SKEW_S:
            self._origin, wall = latest - now, latest
        return wall

    @property
    def keeps_time(self) -> bool:
        """It has a timer that the host's clock cannot ring."""
        return self.wall() > self._rt.wall() + SKEW_S and bool(self.wake_at())

    def wake_at(self) -> float | None:
        if not self.binder.idle or self.state in ("working", "parked"):
            return 0.0
        if self.agents is not None:
            return self.agents.wake_at()
        return self.row.wake_at if self.row and not self.finishing else None

    # Running

    def wake(self, in_turn: bool = False) -> None:
        """Replay the agents, unless they are running. Nothing may be on its way to the ledger."""
        if self.agents is not None or self.finishing or self.parked:
            return
        assert not self.unsettled
        opened = self.history.opened
        program = self._rt.programs.get(opened.version)
        if program is None or opened.loop_rules not in KNOWN_LOOP_RULES:
            reason = (
                f"the session began on version {opened.version!r} of the app with loop rules "
                f"{opened.loop_rules}; this host has versions {list(self._rt.programs)} and rules "
                f"{list(KNOWN_LOOP_RULES)}. Keep the old app in `App(previous=[...])`"
            )
            self._park(Parked(reason))
            return
        self.agents = Agents(self._rt, self, program)
        if in_turn:
            self.begin_turn(since=self.history.turn_at)
        self._guarded(self.agents.launch_root)
        since = self.history.turn_at if in_turn else inf
        self.spans = [span for span in self.spans if (span.finished_at or inf) >= since]
        self._review(finished=False)

    def _launch(self) -> None:
        if not self.shard.owned or self.agents is not None or self.finishing or self.parked:
            return
        if (wait_s := self._rt.calm_s - self._rt.now()) > 0:
            self.begin_turn()
            self._rt.clock.call_later(wait_s, self._launch)
        else:
            self.wake(in_turn=True)

    def resume(self) -> None:
        """Nothing may be on its way to the ledger."""
        self.parked = None
        self.wake(in_turn=True)
        if self.history.halted and self.agents is not None:
            self.propose(Halted(""))

    def unload(self, for_good: bool = False) -> None:
        """Stop running here. Whatever has committed can be replayed."""
        if self.agents is not None:
            self.agents.abandon(for_good)
        self._end_turn(finished=False)
        self.agents = None

    def begin_turn(self, since: float | None = None) -> TurnInfo:
        if self.turn is None:
            rt, history = self._rt, self.history
            now, wall = rt.now(), self.wall()
            began_s = now if since is None else now - max(wall - since, 0)
            first = history.turns == 1
            self.turn = TurnInfo(
                self.uid, self.tenant, history.opened.agent, began_s, first,
                idle_s=0.0 if first else max(wall - self._quiet_since, 0),
                sandbox=history.binding.instance if history.binding else None,
            )  # fmt: skip
            rt.working[self.uid] = self
            rt.policy.turn_began(self.turn, now)
        return self.turn

    def _end_turn(self, finished: bool) -> None:
        if (turn := self.turn) is None:
            return
        rt = self._rt
        if self.agents is not None:
            self.agents.end_turn(finished)
        rt.policy.turn_ended(turn, finished, rt.now())
        rt.counters["turns"] += finished
        del rt.working[self.uid]
        self.turn, self._quiet_since = None, self.history.updated_at
        self.turn_s = max(rt.now() - turn.began_s - (self.wall() - self._quiet_since), 0)
        if finished and rt.on_turn_ended is not None:
            rt.on_turn_ended(self)
        if self.spans:
            rt.timelines.keep(self.uid, self.spans)
            self.spans = []

    def _review(self, finished: bool = True) -> None:
        """End the turn if all that the agents wait for is a person, or a distant time."""
        agents = self.agents
        if agents is None or agents.busy or self.unsettled or self.turn is None:
            return
        if agents.receivers or (agents.wake_at() or inf) > self.wall() + LONG_SLEEP_S:
            self._end_turn(finished)
            if not any(agent.states for agent in agents.live.values()):
                self.binder.release()

    def proceed(self, action: Callable[[], None]) -> None:
        """Run agents' code outside a commit."""
        self._guarded(action)
        self._review()

    def _guarded(self, action: Callable[..., None], *args: Any) -> None:
        try:
            action(*args)
        except Parked as reason:
            self._park(reason)

    def _park(self, reason: Parked) -> None:
        logger.warning("session %s is parked: %s", self.id, reason)
        self._rt.counters["parked"] += 1
        self.parked = Failure("Parked", str(reason))
        self.unload()
        if isinstance(reason, Blocking):
            self._rt.calm_s = self._rt.now() + CALM_S
            self.propose(Halted(str(reason)))
        self.binder.release()
        self.shard.notify(self.id)

    # Proposing

    def propose(self, record: Record) -> None:
        self.unsettled += 1
        self.shard.log.append((self.id, record))

    def settle(self, future: Future, status: Status, value: bytes, not_before: float = 0) -> None:
        if not self.refuse_if_full(future, len(value)):
            self._propose_entry(future, status, value, max(self.wall(), not_before))

    def resolve(self, step: Step, result: Result) -> None:
        future, call, state = step.future, step.future.call, result.state
        self._rt.dispatch.settle(step)
        size = len(result.value) + (len(state) if state else 0)
        if self.history.size + size <= SESSION_BYTES_MAX or not self.refuse_if_full(future, size):
            future.settled, step.result = True, result
            self.propose(
                Entry(
                    future.owner.start.agent, call.index, call.fingerprint, result.status,
                    result.value, self.wall(), result.timing, state, result.state_version,
                    result.finish_reason,
                )
            )  # fmt: skip

    def refuse_if_full(self, future: Future, size: int) -> bool:
        """Fail the call if its value would take the session past its limit."""
        if not size or self.history.size + size <= SESSION_BYTES_MAX:
            return False
        message = f"a session may hold {SESSION_BYTES_MAX} bytes of events and journals"
        value = failed("TooLarge", message).value
        if self.history.size > 2 * SESSION_BYTES_MAX:  # the agent ignores these failures
            self._rt.clock.call_later(0, self.finish_failed, value)
        self._propose_entry(future, Status.FAILED, value, self.wall())
        return True

    def _propose_entry(self, future: Future, status: Status, value: bytes, at: float) -> None:
        future.settled = True
        call = future.call
        self.propose(
            Entry(future.owner.start.agent, call.index, call.fingerprint, status, value, at)
        )

    def post(self, message_id: str, value: bytes) -> None:
        self.posting.add(message_id)
        self.propose(Posted(message_id, value))
        self.unclaimed_messages += 1
        if self.agents is not None:
            self.agents.hand_out_messages()  # in the same commit

    def cancel(self) -> None:
        if self.agents is not None and not self.finishing:
            self.agents.cancel(self.agents.live[ROOT])
        else:
            self.close(Finished("cancelled", b"", self.wall()))

    def finish(self, record: Finished) -> None:
        self.finishing = True
        self.propose(record)

    def close(self, record: Finished) -> None:
        """End the session without running any more of its code."""
        if not self.finishing:
            self.unload(for_good=True)
            self.finish(record)

    def finish_failed(self, failure: bytes) -> None:
        if self.shard.owned:
            self.close(Finished("failed", failure, self.wall()))

    # After the commit

    def on_committed(self, record: Record) -> None:
        entry = self.history.apply(record)
        self.unfolded.append(record)
        if type(record) is Rebound:
            self.binder.on_committed()
            if self.finishing or self.parked:
                self.binder.release()
            return
        self.unsettled -= 1
        if type(record) is not Entry:
            self._on_other(record)
        agents = self.agents
        if agents is not None:
            if entry is not None:
                try:
                    agents.deliver(entry)
                except Parked as reason:
                    self._park(reason)
            if not agents.steps:
                self._review()

    def _on_other(self, record: Record) -> None:
        self.touched_s = self._rt.now()
        match record:
            case Opened():
                self.opened = True
                self._launch()
            case Posted(message_id):
                self.posting.discard(message_id)
            case Delivered() if self.agents is not None:
                self.begin_turn()
            case Emitted():
                self.shard.notify(self.id)
            case Restarted() if self.agents is not None:
                self._guarded(self.agents.restart, record)
            case Finished():
                self._end_turn(finished=self.agents is not None)
                self.unload(for_good=True)
                self.parked = None
                self.unfolded = [record]  # the next fold stores the whole history
                self.shard.live -= 1
                self.binder.release()
                self.shard.notify(self.id)

    # Provisional output

    @property
    def streaming(self) -> bool:
        return self.provisional is not None and self._rt.now() < self._listened_s + LISTENING_S

    def listen(self) -> None:
        self._listened_s = self._rt.now()
        if self.provisional is None:
            self.provisional = deque(maxlen=PROVISIONAL_MAX)
            # Cursors rise across owners and evictions, so an old one never hides new text.
            self.provisional_cursor = int(self._rt.wall() * 1e6)

    def on_tokens(self, piece: Provisional) -> None:
        if self.provisional is not None:
            self.provisional.append(piece)
            self.provisional_cursor += 1
            self.shard.notify(self.id)
