"""Shows ready steps to the policy, places them, and sends them to their controllers."""

from collections import defaultdict
from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from stoker.config import SANDBOX_POOL
from stoker.host.core import attaching, checkpoints
from stoker.host.core.effects import Outbox, SendToNode
from stoker.host.core.elsewhere import awaits_longer, candidates, has_waited_out, patience_s
from stoker.host.core.fleet import InstanceState, NodeState
from stoker.host.core.homes import source_at
from stoker.host.core.lifecycle import move
from stoker.host.core.live import LiveTexts
from stoker.host.core.pauses import Pauses
from stoker.host.core.proposals import Proposals
from stoker.host.core.state import (
    BACKOFF,
    HELD,
    NEW,
    OVER,
    SENT,
    UNBOUND,
    UNPLACED,
    HostState,
    SessionState,
    StepState,
)
from stoker.host.storage.records import Suspected
from stoker.limits import MIB, NAME_CHARS_MAX
from stoker.protocol.moves import COPY_ATTEMPT
from stoker.protocol.outcomes import Suspicion, failed
from stoker.protocol.requests import GATEWAY_AGENT
from stoker.protocol.steps import (
    Advise,
    ChatDelta,
    Drop,
    Drops,
    Invoke,
    Run,
    Target,
    Tokens,
)

BOUNCE_MAX_S = 1.0
SHORT_STEP_S = 2.0
SHORT_STEP_FLOOR_S = 0.05
"""For the count of late short steps: a step is never late before it is this old."""
FLOWING_S = 15.0
"""Less than the silence after which a request is copied, so a copy can rescue a stalled stream."""
DROPS_BYTES_MAX = MIB
"""The most bytes of committed results that controllers keep until the next tick."""
NO_ATTEMPT = -1
"""No failure counts. The last attempt was given up, or an earlier owner left two and so had given
one of them up. A success still does, and a step that nobody claims is sent again."""
_DROP_BYTES = 4000


class Dispatch:
    def __init__(
        self, state: HostState, outbox: Outbox, proposals: Proposals, guard: Callable[..., None]
    ) -> None:
        """`guard(session, work, *args)` does work whose failure must cost only that session."""
        self._guard = guard
        self.live = LiveTexts(state, outbox)
        self._state = state
        self._outbox = outbox
        self._proposals = proposals
        self._policy = state.policy
        self._servers = state.fleet.servers
        self._counters = state.counters
        self._attempts = 0
        self._short_s = SHORT_STEP_S / state.config.speed
        self.pauses = Pauses(state)
        self._fresh: list[StepState] = []
        self._paused: dict[StepState, None] = {}
        self._set_aside: set[StepState] = set()
        """Their results wait for space. The policy takes them for ended, as they are no load."""
        self._drops: defaultdict[NodeState, list[Drop]] = defaultdict(list)
        self._drops_bytes = 0

    # From agents

    def submit(self, step: StepState) -> None:
        """Queue a new step. It goes out at the next `flush`, unless a controller holds it."""
        state = self._state
        state.steps[step.key] = step
        if step.chat is not None and step.chat not in state.chats:
            assert step.future.call.chat is not None
            step.future.call.chat.pool = step.pool
            if step.session.is_gateway and step.session.caller is None:
                state.take_home(step)
            state.chats[step.chat] = step.future.call.chat, step.session
        self._fresh.append(step)

    def flush(self) -> None:
        """Running agents and sending steps are done in separate passes: taking each call the whole
        way is more code than the processor's caches hold."""
        fresh, self._fresh = self._fresh, []
        for step in fresh:
            if step.phase is NEW and step.session.shard.owned:
                self._guard(step.session, self.announce, step)

    def finish(self, step: StepState, drop: bool) -> None:
        """Its cancellation has committed, or its session is leaving this host."""
        move(self._state, step, OVER)
        self.live.on_over(step, committed=drop)
        self._state.held_result_bytes -= self._state.held_results.pop(step, 0)
        self.pauses.results.pop(step, None)
        if drop and step.instance is not None:
            self.drop(step.instance, step.key, step.session.shard.number)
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
            self.live.on_over(step, committed=True)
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
            if self.pauses.results:  # Another attempt's result has overtaken the paused one.
                self.pauses.results.pop(step, None)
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

    def announce(self, step: StepState, in_a_pause: bool = False) -> None:
        """Show it to the policy, and send it unless it is held back or already runs. While its
        tenant is paused it stays new, or its turn would keep a place that others could use."""
        if self._state.paused and not (in_a_pause or self._state.may_store(step.session, 0)):
            self._paused[step] = None
            return
        step.announced = True
        if (
            step.instance is not None
            and step.stateful
            and not is_bound_to(step.session, step.instance)
        ):
            step.instance = None  # The binding under which it was adopted has ended since.
        if (chat := step.future.call.chat) is not None:
            step.home, step.home_count = self._home(step), chat.home_count
        go = self._policy.step_ready(step, self._state.now)
        if step.instance is not None:
            self._counters["steps_adopted"] += 1
            move(self._state, step, SENT)
            self.live.follow(step)
        elif go:
            self.route(step)
        else:
            move(self._state, step, HELD)

    def put_aside(self, step: StepState) -> None:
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
            return move(self._state, step, UNBOUND)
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
        if step.tried is not None and awaits_longer(step, self._servers):
            return None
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
        if self._state.knows_pool(step.pool):
            return False
        message = f"this cluster has no instance in the pool {step.pool[:NAME_CHARS_MAX]!r}"
        self._proposals.resolve(step, failed("NoSuchPool", message))
        return True

    def send(self, step: StepState, instance: str, whole: bool = False) -> None:
        session, call = step.session, step.future.call
        shard = session.shard
        self._attempts += 1
        if not step.sends:
            step.future.span.unsent_s = self._state.now - step.ready_s
        step.instance, step.future.span.sent_at = instance, self._state.wall
        step.future.span.sent_to = instance
        if self._set_aside:
            self._take_up(step)
        step.attempt = shard.epoch << 40 | self._attempts
        step.sends += not whole
        step.move, step.if_lost, step.shown_s = 0, None, -inf
        move(self._state, step, SENT)
        if step.suspicion is not None:
            self.store_suspicion(step, replace(step.suspicion, strikes=0))
        work = self._invoke(step, whole) if call.chat is None else self._prompt(step, whole)
        work.stream, watched = self.live.on_sending(step)
        hint = self._policy.hint(step, self._state.now)
        run = Run(
            instance, step.key, shard.number, shard.epoch, step.attempt, session.uid,
            work, call.timeout_s, hint, step.sends or 1, call.fingerprint, step.pool,
            session.clean_up_limit > 0, step.tried is not None, watched,
        )  # fmt: skip
        self._outbox.append(SendToNode(self._servers[instance].node.member.address, run))

    def recall(self, step: StepState) -> None:
        if step in self.pauses.results and self.pauses.ends_at_once(step):
            return
        self._counters["resent"] += 1
        if step.chat is not None:  # With no word of a trial, its server fell without it.
            step.suspicion = step.if_lost or replace(step.suspicion or Suspicion(), strikes=0)
        elif not (step.stateful or step.stored):  # Its next owner must doubt a failure too.
            self.store_suspicion(step, Suspicion(crashes=1))
        self.again(step, 0)

    def _home(self, step: StepState) -> str | None:
        chat = step.future.call.chat
        server = self._servers.get(chat.home) if chat is not None and chat.home else None
        fits = server is not None and server.up and server.instance.pool == step.pool
        return chat.home if chat is not None and fits else None

    def _prompt(self, step: StepState, whole: bool) -> ChatDelta:
        session, call, transcript = step.session, step.future.call, step.transcript
        assert call.chat is not None and transcript is not None and step.chat is not None
        if verbatim := session.history.opened.agent == GATEWAY_AGENT:
            whole, call.chat.is_borrowed = whole or call.chat.is_borrowed, False
        known = call.chat.home == step.instance and not whole
        base = min(call.chat.home_count, len(transcript.messages)) if known else 0
        source = ""
        if not (base or whole or verbatim):
            base, source = source_at(step.instance, step.future.owner, transcript)
        salt, optional = session.salt
        files = None if verbatim else attaching.for_a_chat(session, call.chat, transcript)
        return ChatDelta(
            step.chat, base, transcript.digests[base], transcript.messages[base:], call.args,
            salt, False, step.suspicion, optional, verbatim, source, files,
        )  # fmt: skip

    def _invoke(self, step: StepState, whole: bool) -> Invoke:
        call, history = step.future.call, step.session.history
        target = None
        if (item := call.object) is not None:
            files = checkpoints.files_for(step)
            state = item.state if whole or files or item.fence != history.fence else None
            name = step.future.owner.key("@", item.number)
            order = call.index
            if call.lent is not None:
                name = "{}/{}@{}".format(step.session.uid, *call.lent)
                order += history.loan(call.lent).count << 32
            version = history.newest_version(item.state_version)
            target = Target(name, history.fence, order, item.init_args, version, state, files)
            if call.keeps:
                if step.failures and step.failed_under not in (0, history.fence):
                    step.failures = 0  # What they did went with their sandbox, so they are undone.
                target.is_last_try = step.failures >= call.retries
                target.is_a_retry = step.failures > 0
        named = attaching.for_a_tool(step.session, call.args, target) if history.kept else None
        return Invoke(
            call.name, call.args, history.opened.version, target, step.session.tenant,
            history.loop_rules, self._state.lineage, False, named,
        )  # fmt: skip

    def drop(self, instance: str, key: str, shard_number: int) -> None:
        server, shard = self._servers.get(instance), self._state.shards.get(shard_number)
        if server is not None and shard is not None:
            drop = Drop(instance, key, shard_number, shard.epoch)
            self._outbox.append(SendToNode(server.node.member.address, drop))

    def again(self, step: StepState, delay_s: float) -> None:
        """Give up on the attempt in flight. Its success still counts, if that comes first."""
        step.attempt = NO_ATTEMPT
        if delay_s:
            move(self._state, step, BACKOFF)
            step.timer = self._state.timers.set(self._state.now + delay_s, step)
        else:
            self.route(step)

    def bounce(self, step: StepState, held_back: bool = False) -> None:
        delay_s = min(0.01 * 2 ** min(step.bounces, 10), BOUNCE_MAX_S) if step.bounces else 0.0
        step.bounces += 1
        if held_back:
            step.future.span.unsent_s += delay_s
        self.again(step, delay_s)

    def current(self, key: str, attempt: int) -> StepState | None:
        step = self._state.steps.get(key)
        current = step is not None and step.phase is SENT and step.attempt in (0, attempt)
        return step if current else None

    def streaming(self, tokens: Tokens) -> StepState | None:
        """The step whose listeners are to have this piece."""
        attempt = tokens.attempt
        if attempt == COPY_ATTEMPT and (copied := self._state.steps.get(tokens.key)):
            if self.is_flowing(copied):
                return None
            attempt = copied.attempt  # A copy streams nothing, but withdraws the original's text.
        if (step := self.current(tokens.key, attempt)) is not None and tokens.text is not None:
            step.shown_s = self._state.now if tokens.text else -inf
        return step

    def is_flowing(self, step: StepState) -> bool:
        """Its stream is healthy, so a copy of the step must not end it."""
        return step.phase is SENT and self._state.now < step.shown_s + FLOWING_S

    def store_suspicion(self, step: StepState, new: Suspicion) -> None:
        """The time that it has lasted grows at each tick, so only its doubling is stored."""
        old = step.stored or Suspicion()
        if _counts(new) != _counts(old) or new.longest_s > 2 * old.longest_s + 1:
            step.stored = new
            self.store_attempts(step, new)

    def store_attempts(self, step: StepState, suspicion: Suspicion) -> None:
        agent, call = step.future.owner.start.agent, step.future.call
        record = Suspected(
            agent, call.index, call.fingerprint, suspicion, step.failures, step.counted,
            step.failed_under,
        )  # fmt: skip
        self._proposals.propose(step.session, record)

    # Time

    def recall_from(self, lost: set[str]) -> None:
        for step in [s for s in self._state.steps.values() if s.instance in lost]:
            if step.phase is SENT:
                self._guard(step.session, self.recall, step)

    def place_waiting(self) -> None:
        self._fresh += self._paused
        self._paused.clear()
        self.flush()
        for step in list(self._state.unplaced):
            if step.phase is UNPLACED:
                self._guard(step.session, self._route_or_give_up, step)

    def _route_or_give_up(self, step: StepState) -> None:
        self.route(step)
        if step.phase is UNPLACED and has_waited_out(step, self._state):
            said = f"no server could take this call for {patience_s(step):g} s: all are down"
            self._proposals.resolve(step, failed("Timeout", said))

    def poll_policy(self) -> None:
        state, now = self._state, self._state.now
        for step in (*self.pauses.take_recalled(), *self._policy.released(now)):
            assert isinstance(step, StepState)
            if step.phase is HELD:
                step.gated_s = now - step.ready_s
                step.home = self._home(step)
                self._guard(step.session, self.route, step)
            elif step in self.pauses.results:
                self._guard(step.session, self.pauses.release, step)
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


def _counts(suspicion: Suspicion) -> tuple[int, int]:
    return suspicion.crashes, suspicion.strikes


def is_bound_to(session: SessionState, instance: str) -> bool:
    history = session.history
    bound = history.binding is not None and history.binding.instance == instance
    return bound and not history.revoked and not session.lease.changing
