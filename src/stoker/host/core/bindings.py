"""Sessions' bindings to sandboxes: made on first use, ended by a release or a revocation.

A new binding is proposed only after the last one is over in the ledger. A binding is over only if
its holder said so, or its revocation has stood for longer than any lease.
"""

from operator import attrgetter
from typing import Literal

from stoker.config import SANDBOX_POOL
from stoker.host.core import shunning, unsaved
from stoker.host.core.dispatch import Dispatch
from stoker.host.core.effects import Outbox, SendToNode
from stoker.host.core.fleet import InstanceState
from stoker.host.core.proposals import Proposals
from stoker.host.core.state import BindingState, HostState, SessionState
from stoker.host.storage.files import holds_of, warm_until
from stoker.host.storage.records import Rebound
from stoker.limits import LEASE_WAIT_S
from stoker.protocol.bindings import Binding
from stoker.protocol.steps import Discard, Release, Released

RELEASE_AGAIN_S = 0.5
HOLD_S = 2.0
"""How long a session's calls first wait for its running ones, so that it can leave its sandbox."""
STALL_S = 2.5
"""How long a silent sandbox is waited for if it has work that a revocation would kill. Its lease
outlasts that, and with `LEASE_WAIT_S` it keeps within the promised 7 s for a lost holder."""


class Bindings:
    def __init__(
        self, state: HostState, outbox: Outbox, proposals: Proposals, dispatch: Dispatch
    ) -> None:
        self._state = state
        self._outbox = outbox
        self._proposals = proposals
        self._dispatch = dispatch

    def release(self, session: SessionState) -> None:
        """Give the binding up, once the calls that are running have settled."""
        if session.history.binding is not None:
            session.lease.releasing = True
            self._state.leases_due[session] = None

    def discard(self, session: SessionState, objects: list[str]) -> None:
        """Their agent's end must have committed, since this cannot be undone."""
        for name in objects:
            session.lease.unsaved.pop(name, None)
        binding = session.history.binding
        if binding is not None and (server := self._state.fleet.servers.get(binding.instance)):
            message = Discard(binding.instance, binding.session, objects)
            self._outbox.append(SendToNode(server.node.member.address, message))

    def review_all(self) -> None:
        self._state.leases_due.update(dict.fromkeys(self._state.bound.values()))

    def on_released(self, released: Released) -> None:
        if (session := self._state.bound.get(released.session)) is None:
            return
        held, named = session.history.binding, attrgetter("instance", "incarnation", "fence")
        if held and named(held) == named(released) and not session.lease.changing:
            self._state.counters["releases"] += 1
            for saved in () if session.finishing else released.saved:
                if session.history.saved.get(saved.base) != saved:
                    self._proposals.propose(session, saved)
            self._propose(session, held, "over")

    def on_committed(self, session: SessionState) -> None:
        """The binding has changed in the ledger, or this host has just loaded it."""
        state, lease, binding = self._state, session.lease, session.history.binding
        lease.changing = lease.releasing = False
        lease.held_s, lease.holds, lease.stragglers = None, 0, set()
        self.forget(session)
        if binding is not None:
            state.bound[session.uid] = session
        if session.turn is not None:
            session.turn.sandbox = binding.instance if binding else None
        if binding is not None and session.history.revoked:
            over_s = state.fleet.promises.wait_ends_s(binding, LEASE_WAIT_S, state.now)
            lease.timer = state.timers.set(over_s, session)
            if server := state.fleet.servers.get(binding.instance):
                # A holder that cannot read its revocation may still hear us, and end the wait.
                self._send_release(session, binding, server)
        state.leases_due[session] = None

    def on_waited_out(self, session: SessionState) -> None:
        session.lease.timer = None
        state, binding = self._state, session.history.binding
        if binding is None or session.lease.changing:
            return
        over_s = state.fleet.promises.promised_s(binding, state.now) + LEASE_WAIT_S
        if over_s > state.now:
            session.lease.timer = state.timers.set(over_s, session)
        else:
            state.counters["leases_waited_out"] += 1
            self._propose(session, binding, "over")

    def forget(self, session: SessionState) -> None:
        state, lease = self._state, session.lease
        state.bound.pop(session.uid, None)
        state.leases_stuck.pop(session, None)
        if lease.timer is not None:
            state.timers.cancel(lease.timer)
            lease.timer = None

    def advance(self, session: SessionState) -> None:
        lease, history = session.lease, session.history
        binding = history.binding
        if lease.changing or history.revoked or not session.shard.owned:
            return
        leaving, now = session.shard.leaving, self._state.now
        if leaving:
            self._state.leases_stuck[session] = None
        if binding is None:
            if not leaving:
                self._bind(session)
            return
        server = self._state.fleet.servers.get(binding.instance)
        if server and server.node.member.incarnation != binding.incarnation:
            server = None
        elif server and server.lost:
            if _may_be_stalled(server, now) and _has_work_on(binding.instance, session):
                self._state.leases_stuck[session] = None
                return
            server = None
        if leaving and not unsaved.holds_its_sandbox(session, now, is_wanted=True):
            if server and any(holds.layers for holds in holds_of(history)):
                self._repeat_release(session, binding, server)  # A revocation would save nothing.
            else:
                self._propose(session, binding, "revoked")
            return
        if server is None:
            self._revoke(session, binding)
            return
        is_unfit = lease.shunned and shunning.in_place_of(binding.instance, session, self._state)
        if lease.releasing or server.draining or leaving or is_unfit:
            self._state.leases_stuck[session] = None
            if unsaved.holds_its_sandbox(session, now, is_wanted=server.draining or leaving):
                holds_back = leaving or server.node.member.stopping or self._holds_back(lease)
                for step in list(lease.waiting):
                    if unsaved.would_save(step) or not holds_back:
                        self._dispatch.send(step, binding.instance)
                return
            # A call that began on a stopping node would probably be cut off, and run again.
            if server.node.member.stopping or self._holds_back(lease):
                self._ask_release(session, binding, server)
                return
        lease.held_s = None
        for step in list(lease.waiting):
            self._dispatch.send(step, binding.instance)

    def _holds_back(self, lease: BindingState) -> bool:
        """A running call may be long, or even wait for one that is held back, so a hold ends. Each
        is twice as long as the last, so that calls which overlap cannot put a release off for ever.
        """
        lease.stragglers &= lease.running.keys()
        if lease.stragglers:
            return False
        if not (lease.running and lease.waiting):
            lease.held_s = None
        elif lease.held_s is None:
            lease.held_s = self._state.now
        elif self._state.now - lease.held_s > HOLD_S * 2**lease.holds:
            lease.holds, lease.stragglers = lease.holds + 1, set(lease.running)
        return not lease.stragglers

    def _bind(self, session: SessionState) -> None:
        state = self._state
        for step in list(session.lease.waiting):
            if (server := self._dispatch.place(step)) is not None:
                if better := shunning.in_place_of(server.instance.name, session, state):
                    server = state.rng.choice(better)
                name, node = server.instance.name, server.node.member
                fence = session.history.fence + 1
                binding = Binding(session.uid, name, node.incarnation, fence, node.grace_s)
                self._propose(session, binding, "bound")
                return
            if not self._dispatch.refuse_unknown_pool(step):
                state.leases_stuck[session] = None
                return

    def _revoke(self, session: SessionState, binding: Binding) -> None:
        if not self._state.fleet.serves(SANDBOX_POOL) and session.history.finished is None:
            # With nowhere else to go, the fault may be ours. A revocation would only kill work.
            self._state.leases_stuck[session] = None
            return
        self._state.counters["revocations"] += 1
        self._propose(session, binding, "revoked")

    def _ask_release(self, session: SessionState, binding: Binding, server: InstanceState) -> None:
        # After a takeover the sandbox may be running calls that the replay has yet to reach.
        unknown = session.tree is not None and session.tree.heard is not None
        if not session.lease.running and not unknown:
            self._repeat_release(session, binding, server)

    def _repeat_release(
        self, session: SessionState, binding: Binding, server: InstanceState
    ) -> None:
        lease, now = session.lease, self._state.now
        if now >= lease.asked_s + RELEASE_AGAIN_S:
            lease.asked_s, lease.releasing = now, True
            self._send_release(session, binding, server)

    def _send_release(self, session: SessionState, binding: Binding, server: InstanceState) -> None:
        shard, history = session.shard, session.history
        release = Release(
            binding.instance, binding.session, shard.number, shard.epoch, binding.fence,
            saves=not (history.revoked or history.finished),
        )  # fmt: skip
        self._outbox.append(SendToNode(server.node.member.address, release))

    def _propose(
        self, session: SessionState, binding: Binding, change: Literal["bound", "revoked", "over"]
    ) -> None:
        session.lease.changing = True
        self._proposals.propose(session, Rebound(binding, change))
        for step in list(session.lease.running):
            self._dispatch.recall(step)
        session.lease.unsaved.clear()


def _may_be_stalled(server: InstanceState, now: float) -> bool:
    """It served until its node fell silent. One whose node still reports has lost its lease, or
    cannot hear us."""
    return server.node.reported_s <= server.heard_s and now < server.node.reported_s + STALL_S


def _has_work_on(instance: str, session: SessionState) -> bool:
    lease = session.lease
    was_sent = any(step.instance == instance for step in lease.waiting)
    return bool(lease.running or was_sent or warm_until(session.history))
