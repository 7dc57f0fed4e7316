"""Acts on what controllers report of steps: results, failures, moves, and which they hold."""

from msgspec import json

from stoker.host.core.backlog import Heard, session_of
from stoker.host.core.direct import UNSERVED_S
from stoker.host.core.dispatch import NO_ATTEMPT, SHORT_STEP_S, Dispatch, is_bound_to
from stoker.host.core.effects import Outbox
from stoker.host.core.elsewhere import Next, findings, patience_s, rule_out
from stoker.host.core.fetching import Fetcher
from stoker.host.core.fleet import InstanceState
from stoker.host.core.proposals import Proposals
from stoker.host.core.shunning import shun
from stoker.host.core.state import (
    NEW,
    SENT,
    SETTLED,
    HostState,
    StepState,
)
from stoker.protocol.moves import COPY_ATTEMPT
from stoker.protocol.outcomes import OK, UNDONE, Failure, Result, Retry, Suspicion, failed
from stoker.protocol.steps import (
    Done,
    Kept,
    Moved,
    Need,
    Returned,
    Trial,
)

BACKOFF_S = 0.1
BACKOFF_MAX_S = 10.0


class StepReports:
    def __init__(
        self, state: HostState, outbox: Outbox, proposals: Proposals, dispatch: Dispatch
    ) -> None:
        self.fetcher = Fetcher(state, outbox)
        self._state = state
        self._proposals = proposals
        self._dispatch = dispatch
        self._servers = state.fleet.servers
        self._counters = state.counters
        self._short_s = SHORT_STEP_S / state.config.speed
        dispatch.pauses.on_done = self.on_done

    def adopt(self, step: StepState, heard: Heard) -> None:
        """Apply what controllers said of a step while its session waited to be replayed."""
        if step.chat is not None:  # Its server may have gone down with the earlier owner.
            step.suspicion = step.stored = _stored_suspicion(step)
        if not step.stateful and _stored_suspicion(step).crashes:
            step.attempt = NO_ATTEMPT  # The attempt that is left may be one that was given up.
        for holder in heard.holders.pop(step.key, ()):
            if (server := self._servers.get(holder)) is not None and not _is_lost(server, step):
                self._claimed_elsewhere(step, holder, self._state.round)
        for done in heard.results.pop(step.key, {}).values():
            self.on_done(done)
        if step.phase is NEW and step.instance is not None:
            self._dispatch.announce(step)

    def on_done(self, done: Done) -> None:
        state = self._state
        step, result = state.steps.get(done.key), done.result
        if step is None:
            self._on_unknown_result(done)
            return
        if self.fetcher.windows:
            self.fetcher.on_result(step)
        if step.phase is SETTLED:
            return
        if done.fingerprint != step.future.call.fingerprint:
            self._on_stray(step, done)
            return
        if step.stateful and done.fence < step.session.history.fence:
            self._on_fenced_out(step, done)
            return
        if done.attempt == COPY_ATTEMPT and self._dispatch.is_flowing(step):
            self._dispatch.drop(done.instance, done.key, done.shard)
            return
        _note_holder(step, done.instance)
        if step.phase is NEW:
            if step.instance is None:
                self._claimed_elsewhere(step, done.instance, self._state.round)
            self._dispatch.announce(step, in_a_pause=state.may_hold(done.instance, result.size))
            if step.phase in (NEW, SETTLED):
                return
        is_whole = result.status is OK and result.finish_reason != "length"
        if not is_whole and self._goes_elsewhere(step, done):
            return
        if result.status is OK:
            is_long_tool = step.chat is None and result.timing.service_s > self._short_s
            if is_long_tool and self._dispatch.pauses.holds(step, done):
                return
            if not state.paused or state.may_store_result(step, result.size):
                self._accept(step, done, result)
            elif state.may_hold(done.instance, result.size):
                self._accept(step, done, result, withhold=True)
                self._hold(step)
            elif self._proposals.gives_up(step.session):
                self._accept(step, done, self._proposals.no_room(step.session))
            else:  # The controller offers it again later.
                self._dispatch.put_aside(step)
        elif self._dispatch.current(done.key, done.attempt):
            self._on_failure(step, done, result)
        elif step.instance != done.instance or step.phase is not SENT:
            self._dispatch.drop(done.instance, done.key, done.shard)

    def _goes_elsewhere(self, step: StepState, done: Done) -> bool:
        result, is_current = done.result, self._dispatch.current(done.key, done.attempt) is not None
        matters = result.retry is not Retry.FREE or result.unsound
        if not (step.chat and (result.status is OK or (is_current and matters))):
            return False
        now, configured = self._state.now, self._state.config.nodes
        instances = (each for node in configured for each in node.instances)
        then = rule_out(step, result, done.instance, self._servers, instances)
        if then is Next.COUNT:
            return False
        tried = findings(step)
        if then is Next.WAIT:
            tried.waits_since_s, tried.waited_at_s = min(tried.waits_since_s, now), now
            if given_up := _after_waiting(step, result, now - tried.waits_since_s):
                self._accept(step, done, given_up)
                return True
        self._dispatch.drop(done.instance, done.key, done.shard)
        if is_current:
            self._counters["retries_free"] += 1
            step.suspicion = result.suspicion or step.suspicion
            step.held_back += (held_back := not result.timing.attempts)
            if tried.waits_since_s <= now:
                self._dispatch.bounce(step, held_back)
            else:
                self._dispatch.again(step, 0)
        return True

    def on_kept(self, kept: Kept) -> None:
        step = self._state.steps.get(kept.key)
        if step is None or step in self._dispatch.pauses.results:
            return
        if step in self._state.held_results:
            self._dispatch.drop(kept.instance, kept.key, step.session.shard.number)
        elif (
            step.phase is SENT
            and not self._state.may_store_result(step, kept.size)
            and self._proposals.gives_up(step.session)
        ):
            self._proposals.resolve(step, self._proposals.no_room(step.session))
        else:
            self.fetcher.on_kept(step, kept)

    def _hold(self, step: StepState) -> None:
        """Its result waits here for room. If its instance drains, that need not keep a copy."""
        state, result, instance = self._state, step.result, step.instance
        if result is None or instance is None or step in state.held_results:
            return
        if state.may_hold(instance, result.size):
            state.held_results[step] = result.size
            state.held_result_bytes += result.size
            self._dispatch.drop(instance, step.key, step.session.shard.number)

    def _on_stray(self, step: StepState, done: Done) -> None:
        """The result is of another call, which the agent made under this key before a replay."""
        self._counters["strays_dropped"] += 1
        self._dispatch.drop(done.instance, done.key, done.shard)
        if step.instance == done.instance:
            if step.phase is SENT:
                self._dispatch.bounce(step)
            elif step.phase is NEW:
                step.instance = None

    def _on_fenced_out(self, step: StepState, done: Done) -> None:
        """A later holder may have begun the call again, and changed what the earlier one did."""
        self._counters["fenced_out_results"] += 1
        if step.instance != done.instance or step.phase not in (NEW, SENT):
            self._dispatch.drop(done.instance, done.key, done.shard)
        elif step.phase is SENT:  # A `Drop` could abort the later attempt, and a `Run` cannot.
            self._dispatch.recall(step)

    def _on_failure(self, step: StepState, done: Done, result: Result) -> None:
        held_back = not result.timing.attempts
        step.held_back += held_back
        moves = step.stateful and result.unsound and shun(step.session, done.instance, self._state)
        gives_up = result.retry is Retry.FREE and step.future.call.has_fallback
        if gives_up and findings(step).wait(self._state.now) >= patience_s(step):
            self._accept(step, done, result)
        elif result.retry is Retry.FREE or moves or done.attempt <= step.counted:
            self._dispatch.drop(done.instance, done.key, done.shard)
            self._counters["retries_free"] += 1
            step.suspicion = result.suspicion or step.suspicion
            if result.retry is Retry.FREE and step.failures and _kind_of(result) == UNDONE:
                step.failures = 0
                self._dispatch.store_attempts(step, step.stored or _stored_suspicion(step))
            self._dispatch.bounce(step, held_back)
        elif result.retry is Retry.COUNTED and step.failures < step.future.call.retries:
            self._dispatch.drop(done.instance, done.key, done.shard)
            self._counters["retries"] += 1
            delay_s = min(BACKOFF_S * 2 ** min(step.failures, 10), BACKOFF_MAX_S)
            step.failures, step.counted = step.failures + 1, done.attempt
            step.failed_under = done.fence
            self._dispatch.store_attempts(step, step.stored or _stored_suspicion(step))
            self._dispatch.again(step, delay_s * self._state.rng.uniform(0.5, 1))
        elif result.retry is Retry.PARK or _needs_operator(step, result):
            self._dispatch.drop(done.instance, done.key, done.shard)
            self._park(step, json.decode(result.value, type=Failure))
        else:
            self._accept(step, done, result)

    def _park(self, step: StepState, failure: Failure) -> None:
        """The call gets no entry, so the replay that follows a resume makes it again."""
        tree = step.session.tree
        assert tree is not None
        tree.refusal = f"a call of {step.name} was refused: {failure.message}"
        step.attempt = NO_ATTEMPT
        self._state.stirred[step.session] = None

    def _accept(self, step: StepState, done: Done, result: Result, withhold: bool = False) -> None:
        if step.instance != done.instance:
            if step.instance is not None:
                self._dispatch.drop(step.instance, step.key, done.shard)
            step.instance = done.instance
        result.timing.instance = step.instance  # The journal keeps it, so share the one string.
        result.timing.gated_s = step.gated_s
        result.timing.attempts = step.attempts
        if step.chat and step.session.is_gateway and step.session.caller is None:
            self._state.give_home(step)  # Only now, or parallel samples would follow one another.
        if step.stateful and result.status is OK:
            item = step.future.call.object
            assert item is not None
            item.fence = done.fence
        self._proposals.resolve(step, result, withhold)

    def on_need(self, need: Need) -> None:
        step = self._dispatch.current(need.key, need.attempt)
        if step is not None and need.instance == step.instance and need.instance in self._servers:
            self._counters["sent_whole"] += 1
            self._dispatch.send(step, need.instance, whole=True)

    def on_returned(self, returned: Returned) -> None:
        step = self._dispatch.current(returned.key, returned.attempt)
        if step is not None and returned.instance == step.instance:
            self._counters["steps_returned"] += 1
            if step.stateful:  # Its binding is dead there, though an earlier owner was told so.
                step.session.lease.releasing = True
                self._state.leases_due[step.session] = None
            self._dispatch.bounce(step)

    def on_trial(self, trial: Trial) -> None:
        if (step := self._dispatch.current(trial.key, trial.attempt)) is not None:
            step.if_lost = trial.if_lost
            self._dispatch.store_suspicion(step, trial.if_lost)

    def on_moved(self, moved: Moved) -> None:
        step = self._dispatch.current(moved.key, moved.attempt)
        if step is not None and moved.move > step.move and not step.stateful:
            step.instance, step.move = moved.instance, moved.move
            step.claimed_round = self._state.round

    def on_claimed(self, instance: str, shards: dict[int, list[str]], this_round: int) -> None:
        steps = self._state.steps
        for shard, keys in shards.items():
            for key in keys:
                step = steps.get(key)
                if step is None:
                    self._on_unknown_claim(instance, key, shard)
                elif step.instance != instance:
                    self._claimed_elsewhere(step, instance, this_round)
                elif step.claimed_round < this_round:
                    step.claimed_round = this_round

    def _claimed_elsewhere(self, step: StepState, instance: str, this_round: int) -> None:
        _note_holder(step, instance)
        if step.phase is NEW:
            if not step.stateful or is_bound_to(step.session, instance):
                step.instance = instance
        elif step.phase is SENT and not step.stateful and step.claimed_round < this_round - 1:
            self._counters["moves_found_by_sync"] += 1
            step.instance, step.claimed_round = instance, this_round

    def begin_round(self) -> None:
        """Send again each step that its holder has twice failed to claim."""
        self._dispatch.send_drops()  # Or the nodes would list those steps.
        state = self._state
        stale = state.round - 1
        for step in [s for s in state.steps.values() if s.claimed_round < stale]:
            # A session may linger after its shard has gone, and no node is asked about that.
            if step.phase is SENT and step.instance is not None and step.session.shard.owned:
                server = self._servers.get(step.instance)
                if (
                    not server
                    or _is_lost(server, step)
                    or server.node.answered_round > step.claimed_round + 1
                ):
                    self._dispatch.recall(step)
        for step in state.steps.values() if state.paused else ():
            if step.phase is SETTLED and not state.may_store(step.session, 0):
                self._dispatch.put_aside(step)
                self._hold(step)
        state.round += 1

    # A step that is not in the table is unwanted, unless its session has yet to be replayed.

    def _on_unknown_claim(self, instance: str, key: str, shard_number: int) -> None:
        shard = self._state.shards.get(shard_number)
        if (heard := self._heard_by(shard_number, key)) is not None:
            heard.add_holder(key, instance)
        elif shard is not None and not shard.backlog.keeps_claim(instance, key):
            self._dispatch.drop(instance, key, shard_number)

    def _on_unknown_result(self, done: Done) -> None:
        shard = self._state.shards.get(done.shard)
        if (heard := self._heard_by(done.shard, done.key)) is not None:
            heard.add_result(done)
            session = self._state.shards[done.shard].sessions[session_of(done.key)]
            self._state.stirred[session] = None  # Its agent may be held back.
        elif shard is not None and not shard.backlog.keeps_result(done):
            self._dispatch.drop(done.instance, done.key, done.shard)

    def _heard_by(self, shard_number: int, key: str) -> Heard | None:
        shard = self._state.shards.get(shard_number)
        session = shard.sessions.get(session_of(key)) if shard else None
        return session.tree.heard if session and session.tree else None


def _after_waiting(step: StepState, last: Result, waited_s: float) -> Result | None:
    """The failure of a call that may wait no longer for a sound server."""
    if step.session.is_gateway and waited_s >= UNSERVED_S:
        why = json.decode(last.value, type=Failure).message
        return failed(
            "Unavailable", f"no server could take this request for {UNSERVED_S:g} s: {why}"
        )
    timeout_s = patience_s(step)
    if waited_s >= timeout_s and not _needs_operator(step, last):
        why = json.decode(last.value, type=Failure).message
        return failed("Timeout", f"no server could take this call for {timeout_s:g} s: {why}")
    return None


def _needs_operator(step: StepState, result: Result) -> bool:
    """Every server lacks a setting, so the session parks until the operator has added it. No
    setting lets a private tenant share a cache, and a gateway client needs an answer."""
    session = step.session
    if step.chat is None or result.status is OK or session.is_gateway:
        return False
    kind, may_share = _kind_of(result), session.salt[1]
    return kind == "UnknownEngine" or (kind == "NoPrivateCache" and may_share)


def _kind_of(failure: Result) -> str:
    return json.decode(failure.value, type=Failure).kind


def _is_lost(server: InstanceState, step: StepState) -> bool:
    return server.lost and (step.stateful or not server.stateless_only)


def _stored_suspicion(step: StepState) -> Suspicion:
    found = step.earlier_attempts()
    return found.suspicion if found else Suspicion()


def _note_holder(step: StepState, instance: str) -> None:
    if not step.attempt and step.instance not in (None, instance):
        step.attempt = NO_ATTEMPT
