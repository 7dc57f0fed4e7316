"""A step's way from ready to settled: holding, placement, results, retries and reconciliation."""

from collections import defaultdict

from msgspec import json
from msgspec.structs import replace

from stoker.config import SANDBOX_POOL
from stoker.host.core.backlog import Heard, session_of
from stoker.host.core.effects import Outbox, SendToNode
from stoker.host.core.elsewhere import candidates, rule_out
from stoker.host.core.fetching import Fetcher
from stoker.host.core.fleet import InstanceState, NodeState
from stoker.host.core.lifecycle import move
from stoker.host.core.proposals import Proposals
from stoker.host.core.state import (
    BACKOFF,
    HELD,
    NEW,
    OVER,
    SENT,
    SETTLED,
    UNBOUND,
    UNPLACED,
    HostState,
    SessionState,
    StepState,
)
from stoker.host.storage.records import Suspected
from stoker.limits import MIB
from stoker.protocol.outcomes import OK, Failure, Result, Retry, Suspicion, failed
from stoker.protocol.requests import GATEWAY_AGENT
from stoker.protocol.steps import (
    Advise,
    ChatDelta,
    Done,
    Drop,
    Drops,
    Invoke,
    Kept,
    Moved,
    Need,
    Returned,
    Run,
    Target,
    Trial,
)
from stoker.workflow.rules import CONTRACT_RULES

BACKOFF_S = 0.1
BACKOFF_MAX_S = 10.0
BOUNCE_MAX_S = 1.0
SHORT_STEP_S = 2.0
SHORT_STEP_FLOOR_S = 0.05
"""For the count of late short steps: a step is never late before it is this old."""
LISTENING_S = 60.0
DROPS_BYTES_MAX = MIB
"""Of committed results that controllers keep until the next tick."""
NO_ATTEMPT = -1
"""No failure counts. The last attempt was given up, or an earlier owner left two and so had given
one of them up. A success still does, and a step that nobody claims is sent again."""
_DROP_BYTES = 4000


class Dispatch:
    def __init__(self, state: HostState, outbox: Outbox, proposals: Proposals) -> None:
        self.fetcher = Fetcher(state, outbox)
        self._state = state
        self._outbox = outbox
        self._proposals = proposals
        self._policy = state.policy
        self._servers = state.fleet.servers
        self._counters = state.counters
        self._configured_pools = {i.pool for node in state.config.nodes for i in node.instances}
        self._attempts = 0
        self._short_s = SHORT_STEP_S / state.config.speed
        self._fresh: list[StepState] = []
        self._paused: dict[StepState, None] = {}
        self._set_aside: set[StepState] = set()
        """Their results wait for space. The policy takes them for ended, as they are no load."""
        self._drops: defaultdict[NodeState, list[Drop]] = defaultdict(list)
        self._drops_bytes = 0

    # From agents

    def submit(self, step: StepState, heard: Heard | None) -> None:
        """It goes out at the next `flush`, unless controllers have said that they hold it."""
        state = self._state
        state.steps[step.key] = step
        if step.chat is not None and step.chat not in state.chats:
            assert step.future.call.chat is not None
            step.future.call.chat.pool = step.pool
            state.chats[step.chat] = step.future.call.chat, step.session
        self._fresh.append(step)
        if heard is not None:
            self._adopt(step, heard)

    def flush(self) -> None:
        """Running agents and sending steps are done in separate passes: taking each call the whole
        way is more code than the processor's caches hold."""
        fresh, self._fresh = self._fresh, []
        for step in fresh:
            if step.phase is NEW and step.session.shard.owned:
                self._announce(step)

    def finish(self, step: StepState, drop: bool) -> None:
        """Its cancellation has committed, or its session is leaving this host."""
        move(self._state, step, OVER)
        self._state.held_result_bytes -= self._state.held_results.pop(step, 0)
        if drop and step.instance is not None:
            self._drop(step.instance, step.key, step.session.shard.number)
        if step in self._set_aside:
            self._set_aside.remove(step)
        elif step.announced:
            self._policy.step_ended(step, step.result, self._state.now)

    def finish_answered(self, steps: list[StepState]) -> None:
        """Their results have committed."""
        state, servers, now = self._state, self._servers, self._state.now
        short = late = 0
        for step in steps:
            move(state, step, OVER)
            result, instance = step.result, step.instance
            assert result is not None
            if instance in servers:
                shard = step.session.shard
                drop = Drop(instance, step.key, shard.number, shard.epoch)
                self._drops[servers[instance].node].append(drop)
                self._drops_bytes += _DROP_BYTES + result.size
            if self._set_aside or state.held_results:
                state.held_result_bytes -= state.held_results.pop(step, 0)
                self._take_up(step)
            step.agent.steps_done += 1
            self._policy.step_ended(step, result, now)
            if (service_s := result.timing.service_s) <= self._short_s:
                short += 1
                took_s = now - step.ready_s
                late += took_s > 3 * service_s and took_s > SHORT_STEP_FLOOR_S
        self._counters["steps"] += len(steps)
        self._counters["short_steps"] += short
        self._counters["short_steps_late"] += late
        if self._drops_bytes > DROPS_BYTES_MAX:
            self.send_drops()

    def send_drops(self) -> None:
        """Tell the controllers which results have committed. That only frees their memory, so it
        waits for the next tick, and spares both sides a message for each commit."""
        for node, drops in self._drops.items():
            self._outbox.append(SendToNode(node.member.address, Drops(drops)))
        self._drops.clear()
        self._drops_bytes = 0

    def _adopt(self, step: StepState, heard: Heard) -> None:
        if step.chat is not None:  # Its server may have gone down with the earlier owner.
            step.suspicion = step.stored = _stored_suspicion(step)
        for holder in heard.holders.pop(step.key, ()):
            if (server := self._servers.get(holder)) is not None and not _is_lost(server, step):
                self._claimed_elsewhere(step, holder, self._state.round)
        for done in heard.results.pop(step.key, {}).values():
            self.on_done(done)
        if step.phase is NEW and step.instance is not None:
            self._announce(step)

    def _announce(self, step: StepState, in_a_pause: bool = False) -> None:
        """Show it to the policy, and send it unless it is held back or already runs. While its
        tenant is paused it stays new, or its turn would keep a place that others could use."""
        if self._state.paused and not (in_a_pause or self._state.may_store(step.session, 0)):
            self._paused[step] = None
            return
        step.announced = True
        if step.instance is not None and step.stateful and not _serves(step.session, step.instance):
            step.instance = None  # The binding under which it was adopted has ended since.
        if (chat := step.future.call.chat) is not None:
            step.home, step.home_count = self._home(step), chat.home_count
        go = self._policy.step_ready(step, self._state.now)
        if step.instance is not None:
            self._counters["steps_adopted"] += 1
            move(self._state, step, SENT)
        elif go:
            self.route(step)
        else:
            move(self._state, step, HELD)

    def _put_aside(self, step: StepState) -> None:
        sent = step.announced and step.instance is not None and step.phase is not HELD
        if sent and step not in self._set_aside:
            self._set_aside.add(step)
            self._policy.step_ended(step, None, self._state.now)

    def _take_up(self, step: StepState) -> None:
        if step in self._set_aside:
            self._set_aside.remove(step)
            self._policy.step_ready(step, self._state.now)

    # Sending

    def route(self, step: StepState) -> None:
        if step.stateful:
            move(self._state, step, UNBOUND)
            return
        if step.sends:
            step.home = self._home(step)
        if (server := self.place(step) or self._last_resort(step)) is not None:
            self.send(step, server.instance.name)
        elif not self.refuse_unknown_pool(step) and step.phase is not UNPLACED:
            move(self._state, step, UNPLACED)

    def place(self, step: StepState) -> InstanceState | None:
        """The policy knows nothing of versions, which differ only until a deploy is complete.
        Nor may it decide which pool answers."""
        state, version = self._state, step.session.history.opened.version
        server = self._servers.get(self._policy.place(step, state.now) or "")
        if step.tried is not None and (able := candidates(step, self._servers)):
            return server if server in able else state.rng.choice(able)
        if server is None or (server.instance.pool == step.pool and server.can_run(version)):
            return server
        if step.pool == SANDBOX_POOL:
            able = state.fleet.sandboxes_with(version, state.now)
        else:
            able = [s for s in self._servers.values() if s.up and s.instance.pool == step.pool]
        return state.rng.choice(able) if able else None

    def _last_resort(self, step: StepState) -> InstanceState | None:
        """A tool needs no lease. It stays where it may be running already."""
        if step.pool != SANDBOX_POOL:
            return None
        able = self._state.fleet.last_resorts(step.session.history.opened.version)
        able = [s for s in able if s.instance.name == step.instance] or able
        return self._state.rng.choice(able) if able else None

    def refuse_unknown_pool(self, step: StepState) -> bool:
        if step.pool in self._state.fleet.pools or step.pool in self._configured_pools:
            return False
        message = f"this cluster has no instance in the pool {step.pool!r}"
        self._proposals.resolve(step, failed("NoSuchPool", message))
        return True

    def send(self, step: StepState, instance: str, whole: bool = False) -> None:
        session, call = step.session, step.future.call
        shard = session.shard
        self._attempts += 1
        if not step.sends:
            step.future.span.unsent_s = self._state.now - step.ready_s
        step.instance, step.future.span.sent_at = instance, self._state.wall
        if self._set_aside:
            self._take_up(step)
        step.attempt = shard.epoch << 40 | self._attempts
        step.sends += not whole
        step.move, step.if_lost = 0, None
        move(self._state, step, SENT)
        if step.suspicion is not None:
            self._store_suspicion(step, replace(step.suspicion, strikes=0))
        work = self._invoke(step, whole) if call.chat is None else self._prompt(step, whole)
        hint = self._policy.hint(step, self._state.now)
        run = Run(
            instance, step.key, shard.number, shard.epoch, step.attempt, session.uid,
            work, call.timeout_s, hint, step.sends or 1, call.fingerprint, step.pool,
            session.clean_up_limit > 0, step.tried is not None,
        )  # fmt: skip
        self._outbox.append(SendToNode(self._servers[instance].node.member.address, run))

    def recall(self, step: StepState) -> None:
        self._counters["resent"] += 1
        if step.chat is not None:  # With no word of a trial, its server fell without it.
            step.suspicion = step.if_lost or replace(step.suspicion or Suspicion(), strikes=0)
        self._again(step, 0)

    def _home(self, step: StepState) -> str | None:
        chat = step.future.call.chat
        server = self._servers.get(chat.home) if chat is not None and chat.home else None
        fits = server is not None and server.up and server.instance.pool == step.pool
        return chat.home if chat is not None and fits else None

    def _prompt(self, step: StepState, whole: bool) -> ChatDelta:
        session, call, transcript = step.session, step.future.call, step.transcript
        assert call.chat is not None and transcript is not None and step.chat is not None
        known = call.chat.home == step.instance and not whole
        base = min(call.chat.home_count, len(transcript.messages)) if known else 0
        salt, optional = session.salt
        return ChatDelta(
            step.chat, base, transcript.digests[base], transcript.messages[base:], call.args,
            salt, self._is_followed(session), step.suspicion, optional,
            verbatim=session.history.opened.agent == GATEWAY_AGENT,
        )  # fmt: skip

    def _is_followed(self, session: SessionState) -> bool:
        is_recent = self._state.now < session.listened_s + LISTENING_S
        return is_recent and session.provisional is not None

    def _invoke(self, step: StepState, whole: bool) -> Invoke:
        call, history = step.future.call, step.session.history
        target = None
        if (item := call.object) is not None:
            state = item.state if whole or item.fence != history.fence else None
            name = step.future.owner.key("@", item.number)
            order = call.index
            if call.lent is not None:
                name = "{}/{}@{}".format(step.session.uid, *call.lent)
                order += history.loan(call.lent).count << 32
            target = Target(name, history.fence, order, item.init_args, item.state_version, state)
        return Invoke(
            call.name, call.args, history.opened.version, target, step.session.tenant,
            history.loop_rules, self._state.lineage, self._is_followed(step.session),
        )  # fmt: skip

    def _drop(self, instance: str, key: str, shard_number: int) -> None:
        server, shard = self._servers.get(instance), self._state.shards.get(shard_number)
        if server is not None and shard is not None:
            drop = Drop(instance, key, shard_number, shard.epoch)
            self._outbox.append(SendToNode(server.node.member.address, drop))

    def _again(self, step: StepState, delay_s: float) -> None:
        """Give up on the attempt in flight. Its success still counts, if that comes first."""
        step.attempt = NO_ATTEMPT
        if delay_s:
            move(self._state, step, BACKOFF)
            step.timer = self._state.timers.set(self._state.now + delay_s, step)
        else:
            self.route(step)

    def _bounce(self, step: StepState, held_back: bool = False) -> None:
        delay_s = min(0.01 * 2 ** min(step.bounces, 10), BOUNCE_MAX_S) if step.bounces else 0.0
        step.bounces += 1
        if held_back:
            step.future.span.unsent_s += delay_s
        self._again(step, delay_s)

    # From controllers

    def current(self, key: str, attempt: int) -> StepState | None:
        step = self._state.steps.get(key)
        current = step is not None and step.phase is SENT and step.attempt in (0, attempt)
        return step if current else None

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
        _note_holder(step, done.instance)
        if step.phase is NEW:
            if step.instance is None:
                self._claimed_elsewhere(step, done.instance, self._state.round)
            self._announce(step, in_a_pause=state.may_hold(done.instance, result.size))
            if step.phase in (NEW, SETTLED):
                return
        is_whole = result.status is OK and result.finish_reason != "length"
        if not is_whole and self._goes_elsewhere(step, done):
            return
        if result.status is OK:
            if not state.paused or state.may_store_result(step, result.size):
                self._accept(step, done, result)
            elif state.may_hold(done.instance, result.size):
                self._accept(step, done, result, withhold=True)
                self._hold(step)
            elif self._proposals.gives_up(step.session):
                self._accept(step, done, self._proposals.no_room(step.session))
            else:  # The controller offers it again later.
                self._put_aside(step)
        elif self.current(done.key, done.attempt):
            self._on_failure(step, done, result)
        elif step.instance != done.instance or step.phase is not SENT:
            self._drop(done.instance, done.key, done.shard)

    def _goes_elsewhere(self, step: StepState, done: Done) -> bool:
        result, is_current = done.result, self.current(done.key, done.attempt) is not None
        counts = result.status is OK or (is_current and result.retry is not Retry.FREE)
        if not (step.chat and counts and rule_out(step, result, done.instance, self._servers)):
            return False
        self._drop(done.instance, done.key, done.shard)
        if is_current:
            self._counters["retries_free"] += 1
            self._again(step, 0)
        return True

    def on_kept(self, kept: Kept) -> None:
        if (step := self._state.steps.get(kept.key)) is None:
            return
        if step in self._state.held_results:
            self._drop(kept.instance, kept.key, step.session.shard.number)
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
            self._drop(instance, step.key, step.session.shard.number)

    def _on_stray(self, step: StepState, done: Done) -> None:
        """The result is of another call, which the agent made under this key before a replay."""
        self._counters["strays_dropped"] += 1
        self._drop(done.instance, done.key, done.shard)
        if step.instance == done.instance:
            if step.phase is SENT:
                self._bounce(step)
            elif step.phase is NEW:
                step.instance = None

    def _on_fenced_out(self, step: StepState, done: Done) -> None:
        """A later holder may have begun the call again, and changed what the earlier one did."""
        self._counters["fenced_out_results"] += 1
        if step.instance != done.instance or step.phase not in (NEW, SENT):
            self._drop(done.instance, done.key, done.shard)
        elif step.phase is SENT:  # A `Drop` could abort the later attempt, and a `Run` cannot.
            self.recall(step)

    def _on_failure(self, step: StepState, done: Done, result: Result) -> None:
        held_back = not result.timing.attempts
        step.held_back += held_back
        if result.retry is Retry.FREE:
            self._drop(done.instance, done.key, done.shard)
            self._counters["retries_free"] += 1
            step.suspicion = result.suspicion or step.suspicion
            self._bounce(step, held_back)
        elif result.retry is Retry.COUNTED and step.failures < step.future.call.retries:
            self._drop(done.instance, done.key, done.shard)
            self._counters["retries"] += 1
            delay_s = min(BACKOFF_S * 2 ** min(step.failures, 10), BACKOFF_MAX_S)
            step.failures += 1
            self._again(step, delay_s * self._state.rng.uniform(0.5, 1))
        elif result.retry is Retry.PARK or _is_new_refusal(step, result):
            self._drop(done.instance, done.key, done.shard)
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
                self._drop(step.instance, step.key, done.shard)
            step.instance = done.instance
        result.timing.instance = step.instance  # The journal keeps it, so share the one string.
        result.timing.gated_s = step.gated_s
        result.timing.attempts = step.attempts
        if step.stateful and result.status is OK:
            item = step.future.call.object
            assert item is not None
            item.fence = done.fence
        self._proposals.resolve(step, result, withhold)

    def on_need(self, need: Need) -> None:
        step = self.current(need.key, need.attempt)
        if step is not None and need.instance == step.instance and need.instance in self._servers:
            self._counters["sent_whole"] += 1
            self.send(step, need.instance, whole=True)

    def on_returned(self, returned: Returned) -> None:
        step = self.current(returned.key, returned.attempt)
        if step is not None and returned.instance == step.instance:
            self._counters["steps_returned"] += 1
            if step.stateful:  # Its binding is dead there, though an earlier owner was told so.
                step.session.lease.releasing = True
                self._state.leases_due[step.session] = None
            self._bounce(step)

    def on_trial(self, trial: Trial) -> None:
        if (step := self.current(trial.key, trial.attempt)) is not None:
            step.if_lost = trial.if_lost
            self._store_suspicion(step, trial.if_lost)

    def _store_suspicion(self, step: StepState, new: Suspicion) -> None:
        """The time that it has lasted grows at each tick, so only its doubling is stored."""
        old, session, call = step.stored or Suspicion(), step.session, step.future.call
        changed = (new.crashes, new.strikes) != (old.crashes, old.strikes)
        if changed or new.longest_s > 2 * old.longest_s + 1:
            step.stored, agent = new, step.future.owner.start.agent
            self._proposals.propose(session, Suspected(agent, call.index, call.fingerprint, new))

    def on_moved(self, moved: Moved) -> None:
        step = self.current(moved.key, moved.attempt)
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
            if not step.stateful or _serves(step.session, instance):
                step.instance = instance
        elif step.phase is SENT and not step.stateful and step.claimed_round < this_round - 1:
            self._counters["moves_found_by_sync"] += 1
            step.instance, step.claimed_round = instance, this_round

    # A step that is not in the table is unwanted, unless its session has yet to be replayed.

    def _on_unknown_claim(self, instance: str, key: str, shard_number: int) -> None:
        shard = self._state.shards.get(shard_number)
        if (heard := self._heard_by(shard_number, key)) is not None:
            heard.add_holder(key, instance)
        elif shard is not None and not shard.backlog.keeps_claim(instance, key):
            self._drop(instance, key, shard_number)

    def _on_unknown_result(self, done: Done) -> None:
        shard = self._state.shards.get(done.shard)
        if (heard := self._heard_by(done.shard, done.key)) is not None:
            heard.add_result(done)
        elif shard is not None and not shard.backlog.keeps_result(done):
            self._drop(done.instance, done.key, done.shard)

    def _heard_by(self, shard_number: int, key: str) -> Heard | None:
        shard = self._state.shards.get(shard_number)
        session = shard.sessions.get(session_of(key)) if shard else None
        return session.tree.heard if session and session.tree else None

    # Time

    def begin_round(self) -> None:
        """Send again each step that its holder has twice failed to claim."""
        self.send_drops()  # Or the nodes would list those steps.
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
                    self.recall(step)
        for step in state.steps.values() if state.paused else ():
            if step.phase is SETTLED and not state.may_store(step.session, 0):
                self._put_aside(step)
                self._hold(step)
        state.round += 1

    def recall_from(self, lost: set[str]) -> None:
        for step in [s for s in self._state.steps.values() if s.instance in lost]:
            if step.phase is SENT:
                self.recall(step)

    def place_waiting(self) -> None:
        self._fresh += self._paused
        self._paused.clear()
        self.flush()
        for step in list(self._state.unplaced):
            self.route(step)

    def poll_policy(self) -> None:
        state, now = self._state, self._state.now
        for step in self._policy.released(now):
            assert isinstance(step, StepState)
            if step.phase is HELD:
                step.gated_s = now - step.ready_s
                step.home = self._home(step)
                self.route(step)
        for instance, key, advice, transcript in self._policy.advice(now):
            if (server := self._servers.get(instance)) is None:
                continue
            prompt = None
            if transcript is not None and key in state.chats:
                chat, session = state.chats[key]
                if server.instance.pool != chat.pool:
                    continue
                chat.home, chat.home_count = instance, len(transcript)
                salt, optional = session.salt
                seed, messages = transcript.digests[0], transcript.messages[:]
                prompt = ChatDelta(key, 0, seed, messages, cache_salt=salt, salt_optional=optional)
            self._outbox.append(
                SendToNode(server.node.member.address, Advise(instance, key, advice, prompt))
            )


def _is_new_refusal(step: StepState, result: Result) -> bool:
    """A server lacks a setting that it did not need when this session began. The session's code
    never expected that failure, so it parks until the operator has added the setting."""
    session = step.session
    if session.history.loop_rules >= CONTRACT_RULES or step.chat is None or result.status is OK:
        return False
    kind, may_share = json.decode(result.value, type=Failure).kind, session.salt[1]
    is_new = kind == "UnknownEngine" or (kind == "NoPrivateCache" and may_share)
    return is_new and not session.is_gateway


def _is_lost(server: InstanceState, step: StepState) -> bool:
    return server.lost and (step.stateful or not server.stateless_only)


def _stored_suspicion(step: StepState) -> Suspicion:
    call, suspects = step.future.call, step.session.history.suspects
    found = suspects.get(step.future.owner.start.agent, {}).get(call.index)
    return found.suspicion if found and found.fingerprint == call.fingerprint else Suspicion()


def _note_holder(step: StepState, instance: str) -> None:
    if not step.attempt and step.instance not in (None, instance):
        step.attempt = NO_ATTEMPT


def _serves(session: SessionState, instance: str) -> bool:
    history = session.history
    bound = history.binding is not None and history.binding.instance == instance
    return bound and not history.revoked and not session.lease.changing
