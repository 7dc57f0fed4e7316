"""Which calls are streamed and watched, and the owner's copy of their live text.

A controller keeps the text of each call that it streams, and sends it on only if it is watched. So
whatever this copy lacks, after a lost message, a takeover or a viewer's late arrival, it asks for
with `Follow`. See journal/live-text.md.
"""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf

from msgspec import json

from stoker.host.core.effects import Outbox, SendToNode, TextStirred
from stoker.host.core.past import PastReply, replies_since
from stoker.host.core.state import SENT, FutureState, HostState, SessionState, ShardState, StepState
from stoker.host.storage.history import History
from stoker.limits import SESSION_BYTES_MAX
from stoker.protocol.deltas import Reasoning, ToolDelta, text_in
from stoker.protocol.live import ENDED_S, START, LiveText
from stoker.protocol.outcomes import OK
from stoker.protocol.steps import Follow, Tokens

EVERY_AGENT = ""
LINGER_S = 5.0
"""A viewer's choice outlasts its request by this long, which covers the time until its next."""
VIEWED_S = 30 * 86_400.0
"""A cell streams every call for this long after its last viewer."""
FEW_STEPS = 500
"""So does any host that has at most this many steps under way, since it has CPU to spare. That
leaves out only large fleets that nobody watches. See journal/cheap-tokens.md."""
ASK_AGAIN_S = 0.2
LATE_VIEWER_S = 1.0
"""A viewer who comes this far into a turn would make its first token seem slow."""
_STIRRED = TextStirred()


@dataclass(slots=True, eq=False)
class LiveCall:
    future: str
    agent: str
    label: str
    tool: str
    step: StepState | None = None
    """None once it has committed."""
    text: LiveText | None = None
    """None until its controller has been heard."""
    attempt: int = 0
    """The attempt that `text` is of."""
    number: int = 0
    """Once it has committed: its place among the ends of its session's calls, across owners."""
    reply: bytes = b""
    """The committed message, until a viewer needs `text` to be completed from it."""

    def current_text(self) -> LiveText | None:
        if self.reply:
            self.text = self.text or LiveText()
            self.text.complete(json.decode(self.reply))
            self.reply = b""
        return self.text


@dataclass(slots=True, eq=False)
class Audience:
    """What is watched of one session. It may outlast the session's stay in memory."""

    uid: str
    viewers: dict[str, int] = field(default_factory=dict)
    """How many have chosen each agent's path or label."""
    until_s: dict[str, float] = field(default_factory=dict)
    """For how long each choice holds."""
    calls: dict[str, LiveCall] = field(default_factory=dict)
    ended: deque[LiveCall] = field(default_factory=deque)
    early: dict[str, tuple[int, LiveText]] = field(default_factory=dict)
    """The attempts and texts of the calls that have yet to be replayed here, by future."""
    inherited: dict[str, PastReply] = field(default_factory=dict)
    """The replies that the last owner committed just before it stopped, by future."""
    taken_over_s: float = 0.0
    """When either of those two was last added to."""
    expires_s: float = 0.0

    def wants(self, name: str, now: float) -> bool:
        return self.until_s.get(name, -inf) > now


_NO_CALL = LiveCall("", "", "", ""), Audience("")


class LiveTexts:
    def __init__(self, state: HostState, outbox: Outbox) -> None:
        self._state = state
        self._outbox = outbox
        self._streams_unwatched = state.config.stream_unwatched
        self._viewed_at = 0.0
        self.audiences: dict[str, Audience] = {}
        """By their sessions' uids."""
        self.stirred: dict[Audience, None] = {}
        """Those whose viewers have text to come. The shell takes them."""
        self._under_way: dict[str, tuple[LiveCall, Audience]] = {}
        """All the audiences' `calls`, by their steps' keys."""
        self._recovered_s = -inf
        """When it last took over a session that had just been at work."""
        self._asked_s: dict[LiveCall, float] = {}
        """The calls whose controllers have yet to answer a `Follow`."""
        self._expiries = deque[tuple[float, Audience, LiveCall | None]]()
        self._ends = 0

    def last_number(self, shard: ShardState) -> int:
        return first_number(shard) | self._ends

    # From viewers

    def on_viewer(self, uid: str, agents: tuple[str, ...], change: int) -> bool:
        """A viewer has come (1), has left (-1), or is expected (0). Returns whether some agent is
        watched that was not."""
        now, audience, is_new = self._state.now, self._audience(uid), False
        for name in agents or (EVERY_AGENT,):
            is_new |= not audience.wants(name, now)
            if count := audience.viewers.pop(name, 0) + change:
                audience.viewers[name] = count
            audience.until_s[name] = inf if count else now + LINGER_S
        if is_new:
            audience.until_s = {it: at_s for it, at_s in audience.until_s.items() if at_s > now}
        if audience.expires_s < now + LINGER_S:
            self._keep(audience, None)
        return is_new

    def note_viewer(self, at: float) -> float:
        """The cell had a viewer at this wall time. Returns the latest such time."""
        self._viewed_at = max(self._viewed_at, at)
        return self._viewed_at

    def follow_steps(self, session: SessionState) -> None:
        if (turn := session.turn) and self._state.now > turn.began_s + LATE_VIEWER_S:
            turn.shown = True
        for step in _steps_of(session):
            if step.phase is SENT:
                self.follow(step)

    # From the dispatch

    def on_sending(self, step: StepState) -> tuple[bool, bool]:
        """Whether to stream the attempt, and whether it is watched. A reply can be shown from its
        start only if it is streamed from its start. Nobody joins a gateway's call late."""
        session = step.session
        if (caller := session.caller) is not None:
            return (caller.on_piece is not None,) * 2
        if self.audiences and (call := self._call(step)):
            self._asked_s.pop(call, None)
            return True, True
        state = self._state
        is_due = len(state.steps) <= FEW_STEPS or state.wall < self._viewed_at + VIEWED_S
        streams = session.was_watched or (is_due and self._streams_unwatched)
        return streams and not session.is_gateway, False

    def follow(self, step: StepState) -> None:
        """Ask for the text of a step that is under way, if it is watched and has not been."""
        if not (audience := self.audiences.get(step.session.uid)):
            return
        if _future_of(step) not in audience.calls and (call := self._call(step)):
            self._ask(call)

    def take_steady(self, pieces: list[Tokens]) -> Iterator[Tokens]:
        """Take the pieces that only go on with their calls' texts, and yield the few others."""
        under_way, now = self._under_way, self._state.now
        for tokens in pieces:
            call, audience = under_way.get(tokens.key) or _NO_CALL
            step, text, delta, attempt = call.step, call.text, tokens.text, tokens.attempt
            if (
                step is None
                or text is None
                or delta is None
                or delta == ""
                or not (attempt == call.attempt == step.attempt and step.phase is SENT)
                or text.end != (tokens.offset, tokens.digest)
                or call in self._asked_s
            ):
                yield tokens
                continue
            step.shown_s = now
            text.append(delta)
            if audience not in self.stirred:
                self._stir(audience)

    def on_tokens(self, step: StepState, tokens: Tokens) -> None:
        audience = self.audiences.get(step.session.uid)
        if audience is None or not (call := audience.calls.get(tokens.key.partition("/")[2])):
            return
        position, delta, text = (tokens.offset, tokens.digest), tokens.text, call.text
        is_other = call.attempt != tokens.attempt or delta == ""
        if text is not None and position == text.end and delta is not None and not is_other:
            text.append(delta)
        elif text is None or is_other or not text.merge(position, delta or ""):
            if position != START and not tokens.is_oldest:
                if call not in self._asked_s:
                    self._ask(call)
                return
            call.text = LiveText(position)
            call.text.append(delta or "")
            call.attempt = tokens.attempt
            self._time_first_token(step)
        if self._asked_s:
            self._asked_s.pop(call, None)
        self._stir(audience)

    def on_early(self, tokens: Tokens) -> None:
        """After a takeover, a watched step's text comes before its agent has been replayed."""
        uid, _, future = tokens.key.partition("/")
        position = tokens.offset, tokens.digest
        if tokens.is_oldest:
            self.on_viewer(uid, (future.rpartition(".")[0],), 0)
            self.audiences[uid].early[future] = tokens.attempt, LiveText(position)
            self.audiences[uid].taken_over_s = self._state.now
        audience = self.audiences.get(uid)
        if audience and (early := audience.early.get(future)) and early[0] == tokens.attempt:
            early[1].merge(position, tokens.text or "")

    def on_over(self, step: StepState, committed: bool) -> None:
        """Its outcome has committed, or else its session is leaving this host."""
        if not (step.chat or self.audiences):
            return
        session, result = step.session, step.result
        audience = self.audiences.get(session.uid)
        call = audience.calls.get(_future_of(step)) if audience else None
        if audience and call and call.step is step:
            del audience.calls[call.future], self._under_way[step.key]
            self._asked_s.pop(call, None)
            call.step = None
        elif step.chat and (not step.sends or self._may_return(session)):
            call = _new_call(step)  # An earlier owner's viewers may have yet to find this one.
        else:
            return
        if not committed or session.caller is not None:
            return
        if step.chat and result is not None and not session.is_gateway:
            if result.status is OK:
                call.reply = result.value
            else:
                call.text = LiveText()
        self._ends += 1
        call.number, audience = self.last_number(session.shard), self._audience(session.uid)
        audience.ended.append(call)
        self._keep(audience, call)
        self._stir(audience)

    def on_recovered(self, history: History, replies: dict[str, PastReply]) -> None:
        """Their agents may end, and so drop their journals, before the viewers are back."""
        if history.updated_at < self._state.wall - ENDED_S:
            return
        self._recovered_s = self._state.now
        if replies := replies | replies_since(history, self._state.wall - ENDED_S):
            self._keep(audience := self._audience(history.opened.uid), None)
            audience.inherited, audience.taken_over_s = replies, self._state.now

    def on_ending(self, session: SessionState) -> None:
        """An agent's journal is about to go, and with it a later owner's copy of its replies."""
        if self.audiences.get(session.uid) in self.stirred:
            self._outbox.append(TextStirred(is_urgent=True))

    def partial_reply(self, future: FutureState) -> bytes:
        """What viewers have been shown of a model's reply, as a message, if it can be stored."""
        session = future.owner.session
        audience = self.audiences.get(session.uid)
        if audience is None or future.call.chat is None or session.is_gateway:
            return b""
        id = f"{future.owner.start.agent}.{future.call.index}"
        call, early = audience.calls.get(id), audience.early.pop(id, (0, None))
        if (text := call.text if call else early[1]) is None:
            return b""
        parts = [part for part in text.parts() if not isinstance(part, ToolDelta)]
        said = {it.field if isinstance(it, Reasoning) else "content": text_in(it) for it in parts}
        size = len(message := json.encode(said))
        has_room = self._state.may_store(session, size) and not session.exceeds(
            SESSION_BYTES_MAX, size
        )
        return message if said and has_room else b""

    def tick(self) -> None:
        now, expiries = self._state.now, self._expiries
        for call in [it for it, asked_s in self._asked_s.items() if now >= asked_s + ASK_AGAIN_S]:
            self._ask(call)
        while expiries and expiries[0][0] <= now:
            _, audience, ended = expiries.popleft()
            if ended is not None:
                audience.ended.popleft()
            if now >= audience.taken_over_s + ENDED_S:
                audience.early.clear()
                audience.inherited.clear()
            is_idle = not (audience.viewers or audience.calls or audience.ended)
            if audience.expires_s <= now and is_idle:
                self.audiences.pop(audience.uid, None)
            elif audience.expires_s <= now:
                self._keep(audience, None)

    # The books

    def _time_first_token(self, step: StepState) -> None:
        if step.chat and (turn := step.session.turn) and not (turn.shown or turn.recovered):
            turn.shown = True
            self._state.first_tokens_s.add(self._state.now - turn.began_s)

    def _may_return(self, session: SessionState) -> bool:
        """Whether it may have a viewer who is reconnecting."""
        is_new_here = self._state.now < self._recovered_s + ENDED_S
        return (session.was_watched or is_new_here) and not session.is_gateway

    def _audience(self, uid: str) -> Audience:
        if (audience := self.audiences.get(uid)) is None:
            audience = self.audiences[uid] = Audience(uid)
        return audience

    def _keep(self, audience: Audience, ended: LiveCall | None) -> None:
        audience.expires_s = self._state.now + ENDED_S
        self._expiries.append((audience.expires_s, audience, ended))

    def _call(self, step: StepState) -> LiveCall | None:
        """None: it is not watched. Once it is, it stays so until it ends."""
        if (audience := self.audiences.get(step.session.uid)) is None:
            return None
        if (call := audience.calls.get(_future_of(step))) and call.step is step:
            return call
        call, now = _new_call(step), self._state.now
        names = EVERY_AGENT, call.agent, call.label
        if call.future not in audience.early and not any(audience.wants(it, now) for it in names):
            return None
        call.step, audience.calls[call.future] = step, call
        self._under_way[step.key] = call, audience
        call.attempt, call.text = audience.early.pop(call.future, (0, None))
        return call

    def _ask(self, call: LiveCall) -> None:
        state, step = self._state, call.step
        assert step is not None
        self._asked_s[call] = state.now
        if step.phase is SENT and (server := state.fleet.servers.get(step.instance or "")):
            state.counters["texts_asked_for"] += 1
            is_current = call.text is not None and step.attempt in (0, call.attempt)
            position = call.text.end if call.text and is_current else START
            shard, name = step.session.shard, server.instance.name
            follow = Follow(name, step.key, shard.number, shard.epoch, *position)
            self._outbox.append(SendToNode(server.node.member.address, follow))

    def _stir(self, audience: Audience) -> None:
        if audience.viewers:
            if not self.stirred:
                self._outbox.append(_STIRRED)
            self.stirred[audience] = None


def first_number(shard: ShardState) -> int:
    """It is above those of all the calls that ended at the shard's earlier owners."""
    return shard.epoch << 40


def _future_of(step: StepState) -> str:
    return step.key.partition("/")[2]


def _new_call(step: StepState) -> LiveCall:
    call, agent = step.future.call, step.future.owner
    label, tool = call.label or agent.label, "" if step.chat else step.name
    return LiveCall(_future_of(step), agent.start.agent, label, tool)


def _steps_of(session: SessionState) -> Iterator[StepState]:
    for agent in session.tree.live.values() if session.tree else ():
        yield from (future.step for future in agent.futures.values() if future.step)
