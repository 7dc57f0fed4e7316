"""Clients' requests about the sessions that this host owns.

A host may have been deposed without knowing it. So no answer, and no refusal, leaves before a
commit that was made after the request came has landed.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import chain, islice, takewhile
from math import inf
from typing import Literal

import msgspec

from stoker.errors import (
    Conflict,
    NotFound,
    OverBudget,
    Refused,
    Stale,
    StokerError,
    TooLarge,
    Unavailable,
)
from stoker.host.budget.budget import REVIEW_S
from stoker.host.cluster.peers import Peers
from stoker.host.core import abandoning, events
from stoker.host.core.backlog import POLL_WAITED_S, REQUEST_WAITED_S
from stoker.host.core.state import SessionState
from stoker.host.dry_replay import chats_of, replay_dry
from stoker.host.execution.outline import Outline
from stoker.host.files.service import FileService
from stoker.host.runtime import Runtime
from stoker.host.serving import groups, naming
from stoker.host.serving.admission import AdmissionControl
from stoker.host.serving.live import Follower, LivePusher
from stoker.host.serving.segments import OldEvents, old_events, old_traces
from stoker.host.serving.views import (
    chat_messages,
    event_of,
    listed,
    messages_after,
    status_of,
    timeline_of,
)
from stoker.host.shards.manager import ShardManager
from stoker.host.shards.recovery import Unreadable
from stoker.host.shards.shard import BARRIER, Shard
from stoker.host.shards.tombstones import UNKNOWN_GENERATION, names_of, uid_of
from stoker.host.storage.history import (
    answer_id,
    is_same_message,
    json_part,
    message_digest,
    request_digest,
)
from stoker.host.storage.records import ENDINGS, ROOT, Opened, Row
from stoker.limits import (
    INBOX_MESSAGES_MAX,
    MIB,
    RESERVE_MESSAGE_BYTES_MAX,
    SESSION_BYTES_MAX,
    VALUE_BYTES_MAX,
)
from stoker.policy.interface import root_for
from stoker.protocol import requests as rq
from stoker.protocol.sharding import id_in
from stoker.settings import Tenants
from stoker.workflow.calls import LOOP_RULES, ChatState
from stoker.workflow.rules import CONTRACT_RULES

COMMIT_WAIT_S = 5.0
REPLAY_WAIT_S = 20.0
"""How long a message waits for a replay to show whether the session can take it."""
STATUS_WAIT_S = 1.0
"""How long any other request does. After that the session is shown as working."""
STUCK_REPLAY_S = 0.4
DELETE_WAIT_S = 20.0
GIVE_WAY_S = 6.0
"""Long enough for a session to rest, and for its shard's next pass."""
ASK_WAIT_S, ASKED_AGENTS_MAX = 0.5, 100
ASK_AT_STOP_WAIT_S = 0.02
"""A stop matters more than its timeline."""
PAGE_EVENTS_MAX = 1000
PAGE_BYTES = 4 * MIB
_NO_EVENTS = 1 << 62
"""A cursor that no event passes."""
_OVER = (*ENDINGS, "parked")


class ShardMoved(StokerError):
    """This host does not serve the shard now. The request is tried again at its owner."""

    code, http_status = "moved", 503


class SessionService:
    def __init__(
        self,
        runtime: Runtime,
        admission: AdmissionControl,
        program_for: Callable[[str], Outline],
        peers: Peers,
        tenants: Tenants,
        live: LivePusher,
        files: FileService,
    ) -> None:
        self._files = files
        self._rt = runtime
        self._admission = admission
        self._peers = peers
        self._tenants = tenants
        self._live = live
        self._program_for = program_for

    async def serve(self, manager: ShardManager, request: rq.SessionRequest) -> rq.Reply:
        _require_owned(manager.shard)
        try:
            reply = await self._serve(manager, request)
        except (ShardMoved, Stale, Unavailable):
            raise
        except StokerError:
            await self._barrier(manager.shard, naming.key_of(manager.shard, request))
            raise
        status = reply.status if isinstance(reply, rq.Events | rq.TimelineReply) else reply
        if isinstance(status, rq.SessionStatus):
            status.id = request.session
        return reply

    async def _serve(self, manager: ShardManager, request: rq.SessionRequest) -> rq.Reply:
        if isinstance(request, rq.Open):
            return await self._open(manager, request)
        if isinstance(request, rq.ReadEvents):
            return await self._read_events(manager, request)
        if isinstance(request, rq.Describe):
            return await self._describe(manager, request)
        if isinstance(request, rq.ReadGeneration):
            return await self._generation(manager, request)
        if isinstance(request, rq.OfFiles):
            return await self._files.serve(manager, request, self._look_up, self._barrier)
        if manager.shard.backlog.hurries and isinstance(request, rq.Cancel | rq.Close):
            await _hurry(manager.shard, naming.key_of(manager.shard, request))
        if isinstance(request, rq.Close) and request.delete:
            return await self._close_and_delete(manager, request)
        shard, session = manager.shard, await self._session(manager, request)
        match request:
            case rq.Send() if request.question:
                await self._answer(shard, session, request)
            case rq.Send():
                await self._send(shard, session, request)
            case rq.Cancel():
                self._rt.handle(events.Wake(session))
                await self._await_replay(shard, session)  # If it parks, it is ended as it is.
                await self._await_advancing_replay(shard, session)
                await self._mark_awaited(shard, session, ASK_AT_STOP_WAIT_S)
                self._change(events.CancelRequested(session, request.request_id))
            case rq.Close():
                await self._await_advancing_replay(shard, session)
                await self._mark_awaited(shard, session, ASK_AT_STOP_WAIT_S)
                self._change(events.CloseRequested(session))
            case rq.Resume():
                await self._resume(shard, session, request)
            case rq.DropEvents():
                old = await old_events(shard, session, request.through * bool(request.cursor_at))
                _require_resident(shard, session)
                _check_cursor(session, request.through, request.cursor_at, old)
                await self._drop_events(shard, session, request.through)
            case rq.ReadTimeline() | rq.ReadChats():
                await self._await_replay(shard, session)
        await self._barrier(shard, session.id)
        if isinstance(request, rq.ReadMessages):
            page = _page_of(messages_after(session, request.after))
            return rq.Events(page, self._status(session))
        if isinstance(request, rq.ReadChats):
            page = _page_of(chat_messages(await self._chats_of(session), request.after))
            return rq.Events(page, self._status(session))
        if isinstance(request, rq.ReadQuestions):
            numbers = (seq for seq in session.history.questions if seq > request.after)
            page = _page_of(event_of(session.history, seq) for seq in numbers)
            return rq.Events(page, self._status(session))
        if isinstance(request, rq.ReadTimeline):
            await self._mark_awaited(shard, session, ASK_WAIT_S)
            traces = await old_traces(shard, session, request.turn)
            return timeline_of(self._rt, session, request.turn, traces)
        return self._status(session)

    def _change(self, event: events.Event) -> None:
        """Do what the client asks, unless its token has ended while the request waited."""
        self._tenants.verify(rq.CREDENTIAL.get())
        self._rt.handle(event)

    def _status(self, session: SessionState) -> rq.SessionStatus:
        return status_of(self._rt, session.id, session)

    # Waiting

    async def _await_news(self, shard: Shard, id: str, wait_s: float) -> None:
        await shard.wait(id, wait_s)
        _require_owned(shard)
        if not self._peers.confirmed:
            raise ShardMoved("this host cannot confirm that it owns the shard")

    async def _barrier(self, shard: Shard, id: str) -> None:
        """Return once all that a session has proposed is durable, and we were still the owner
        after now."""
        in_time = await shard.wait(id, COMMIT_WAIT_S, commit=True)
        _require_owned(shard)
        if not in_time:
            monitor = self._peers.monitor
            if monitor.confirmed and id in shard.log.queues.backlog:
                raise Unavailable(f"session {id!r} has large values that are still being written")
            raise Unavailable(monitor.trouble)

    async def _await_replay(
        self,
        shard: Shard,
        session: SessionState,
        wait_s: float = STATUS_WAIT_S,
        waited_s: float = REQUEST_WAITED_S,
    ) -> None:
        """Wait until the first agent has replayed, and for a short while for the others too."""
        if session.waking or not session.root_replayed:  # as after a restart
            began_s = self._rt.now()
            shard.backlog.ask_for(session.id, waited_s)
            while session.waking or not session.root_replayed:
                limit_s = STATUS_WAIT_S if _is_listening(session) else wait_s
                if (left_s := began_s + limit_s - self._rt.now()) <= 0:
                    break
                await self._await_news(shard, session.id, left_s)
            _require_resident(shard, session)

    async def _await_next_run(self, shard: Shard, session: SessionState) -> None:
        """A client sees a turn's last event before the restart that follows it. Its next message
        should still be checked against the receive of the next run."""
        deadline_s = self._rt.now() + STATUS_WAIT_S
        while session.between_runs and (left_s := deadline_s - self._rt.now()) > 0:
            await self._await_news(shard, session.id, left_s)
            _require_resident(shard, session)
            await self._await_replay(shard, session, REPLAY_WAIT_S)

    async def _await_advancing_replay(self, shard: Shard, session: SessionState) -> None:
        """Only a replay can tell which messages were read, and a clean-up's timeouts must not start
        before it ends. One that is stuck must not keep its session from being stopped, so this
        waits only while the host's replays advance."""
        rt = self._rt
        deadline_s = rt.now() + REPLAY_WAIT_S
        while (session.waking or not session.root_replayed) and rt.now() < deadline_s:
            replayed = rt.counters["steps_replayed"]
            await self._await_replay(shard, session, STUCK_REPLAY_S)
            if rt.counters["steps_replayed"] == replayed:
                return

    async def _give_way(self, shard: Shard, session: SessionState) -> None:
        """Others wait for memory. A session that has had a turn in it leaves before its next, and
        comes back behind them, or a busy one would keep them out for good. One that does not leave
        soon takes its message all the same, since that may be what frees its memory."""
        rt, until_s = self._rt, self._rt.now() + GIVE_WAY_S
        session.gives_way_s = min(session.gives_way_s, rt.now())
        try:
            while rt.budget.is_awaited and _must_give_way(session) and rt.now() < until_s:
                await self._await_news(shard, session.id, REVIEW_S / 4)
                _require_resident(shard, session)
        finally:
            session.gives_way_s = inf

    # Finding

    async def _find(
        self, manager: ShardManager, id: str, load: bool, waited_s: float = REQUEST_WAITED_S
    ) -> SessionState | Row | None:
        shard = manager.shard
        while id in shard.backlog:
            if shard.damage:
                raise Unreadable(shard.damage)
            if cause := shard.backlog.unfetched.get(id):
                raise Unavailable(cause)
            shard.backlog.ask_for(id, waited_s)
            await self._await_news(shard, id, COMMIT_WAIT_S)
        if id in shard.unreadable and not shard.rows[id].agent:  # It may be any tenant's.
            raise Unreadable(shard.unreadable[id].failure)
        while True:
            found: SessionState | Row | None = shard.rows.get(id) or shard.sessions.get(id)
            if load:
                found = await manager.load(id)
            _require_owned(shard)
            if not isinstance(found, SessionState) or found.opened:
                return found
            await self._barrier(shard, id)

    async def _find_own(
        self, manager: ShardManager, request: rq.SessionRequest, load: bool
    ) -> SessionState | Row | None:
        """The tenant's session of this id. It is under `_key_of` until the next await."""
        waited_s = POLL_WAITED_S if isinstance(request, rq.ReadEvents) else REQUEST_WAITED_S
        while True:
            key = naming.key_of(manager.shard, request)
            found = await self._find(manager, key, load=False, waited_s=waited_s)
            if found is not None and request.tenant not in (None, found.tenant):
                found = None
            elif isinstance(found, Row) and (load or not found.generation):
                await self._find(manager, key, load=True)
                continue
            elif load and isinstance(found, SessionState):
                found.touched_s = self._rt.now()
            if key == naming.key_of(manager.shard, request):
                return found

    async def _look_up(
        self, manager: ShardManager, request: rq.SessionRequest, load: bool
    ) -> SessionState | Row:
        if (found := await self._find_own(manager, request, load)) is None:
            raise NotFound(f"there is no session {request.session!r}")
        naming.require_unambiguous(manager.shard, request)
        if not naming.is_meant(found, request):
            raise NotFound(f"session {request.session!r} was deleted, and another now has its id")
        return found

    async def _session(self, manager: ShardManager, request: rq.SessionRequest) -> SessionState:
        session = await self._look_up(manager, request, load=True)
        assert isinstance(session, SessionState)
        return session

    async def _generation(
        self, manager: ShardManager, request: rq.ReadGeneration
    ) -> rq.SessionGeneration:
        """For an id with no known past it needs no proof, since `_open` checks it anyway."""
        shard = manager.shard
        try:
            generation = naming.generation_in(await self._look_up(manager, request, load=False))
        except Unreadable:
            if naming.unreadable_key(shard, request) is None:
                raise
            generation = UNKNOWN_GENERATION
        except NotFound:
            if not request.opening:
                raise
            generation = shard.tombstones.new_generation(self._rt.rng)
            used = any(map(shard.tombstones.was_deleted, naming.tombstone_names(request)))
            if not (request.for_change or used):
                return rq.SessionGeneration(generation)
        if request.for_change:
            naming.require_first_use(shard, request)
        key = naming.key_of(shard, request)
        if request.waking and not request.opening and generation != UNKNOWN_GENERATION:
            manager.wake_soon(key)
        await self._barrier(shard, key)
        return rq.SessionGeneration(generation)

    # Writing

    async def _open(self, manager: ShardManager, request: rq.Open) -> rq.SessionStatus:
        rt, tenant = self._rt, request.tenant or ""
        _check_size(request.args)
        session, waited_s = await self._find_own(manager, request, load=True), 0.0
        if session is None and request.over_budget:
            raise OverBudget(request.over_budget)
        while session is None:
            key = naming.free_key(manager.shard, request, self._tenants)
            program = self._program_for(request.agent)
            if not waited_s:
                await rt.executor.check_args(tenant, program.version, request.agent, request.args)
                if session := await self._find_own(manager, request, load=True):
                    break  # A copy of this request got there first.
                key = naming.free_key(manager.shard, request, self._tenants)
            if request.group_max:
                groups.require_room(manager.shard, key, tenant, request.group_max)
            if reason := groups.why_crowded(manager.shard, key, tenant):
                raise Refused(reason, ticket=request.ticket)
            moment_s = self._admission.admit(
                request.session, tenant, request.ticket, waited_s,
                root_for(request.agent, request.pool), under_way=request.under_way,
            )  # fmt: skip
            if moment_s:
                await asyncio.sleep(moment_s)
                waited_s += moment_s
                session = await self._find_own(manager, request, load=True)
                continue
            uid = uid_of(key, request.generation)
            opened = Opened(
                uid, tenant, request.agent, request.args, program.version, LOOP_RULES, rt.wall(),
                request.private, rt.state.code, request.labels, request.keep,
            )  # fmt: skip
            self._change(events.OpenRequested(manager.shard.state, key, opened))
            session = manager.shard.sessions[key]
        assert isinstance(session, SessionState)
        if not naming.is_meant(session, request):
            naming.require_unused(manager.shard, request)
        opened = session.history.opened
        asked = tenant, request.agent, request.labels, request.keep
        if (opened.tenant, opened.agent, opened.labels, opened.keep) != asked or not _same(
            opened.args, request.args, with_notes=opened.loop_rules >= CONTRACT_RULES
        ):
            raise naming.opened_differently(request)
        if not naming.is_meant(session, request):
            raise Stale(f"another request has opened session {request.session!r} meanwhile")
        if request.stream:
            rt.handle(events.Listen(session))
        await self._barrier(manager.shard, session.id)
        await self._await_replay(manager.shard, session)
        return self._status(session)

    async def _send(self, shard: Shard, session: SessionState, request: rq.Send) -> None:
        rt, value = self._rt, request.value
        _check_size(value)
        digest = message_digest(value)
        if request.stream:
            rt.handle(events.Listen(session))
        if _is_repeat(session, request, digest):
            return
        self._check_room(shard, session, request)
        rt.handle(events.Wake(session))
        await self._await_replay(shard, session, REPLAY_WAIT_S)
        await self._await_next_run(shard, session)
        if rt.budget.is_awaited:
            await self._give_way(shard, session)
        if not _is_listening(session):
            raise Unavailable(f"session {session.name!r} is still being replayed: send again")
        if session.tree is not None and session.tree.receivers:
            receiver = session.tree.receivers[0]
            await rt.executor.check_message(receiver.owner, receiver.call.index, value)
            _require_resident(shard, session)
        if not _is_repeat(session, request, digest):
            self._check_room(shard, session, request)
            self._change(events.Post(session, request.message_id, value, digest))

    async def _answer(self, shard: Shard, session: SessionState, request: rq.Send) -> None:
        rt, history, number = self._rt, session.history, request.question
        _check_size(request.value)
        digest, what = (
            message_digest(request.value, request.asked_at),
            f"question {number} of {session.name!r}",
        )
        old = await old_events(shard, session, number)
        is_held = history.events_dropped < number <= history.event_count  # An open one always is.
        if is_held and event_of(history, number, old).at != request.asked_at:
            raise Conflict(
                f"{what} was asked at another time than the one that you answer, as happens "
                "after a restore from a backup: read the session's questions again"
            )
        if request.stream:
            rt.handle(events.Listen(session))
        checked, proposed = None, False
        while (first := history.find_id(answer_id(number))[1]) is None:
            _require_resident(shard, session)
            if (asked := history.questions.get(number)) is None:
                raise Conflict(f"{what} is not open: it was withdrawn, or was never asked")
            if not proposed or session.finishing:  # No refusal for room may follow an answer.
                self._check_room(shard, session, request)
            rt.handle(events.Wake(session))
            if (tree := session.tree) is None:
                raise Conflict(f"{what} cannot be answered until the parked session is resumed")
            future = tree.questions.get((asked.agent, asked.index))
            if future is None or future.call.fingerprint != asked.fingerprint:
                if not (tree.waking or tree.paused):
                    raise Conflict(f"{what} is no longer asked by its agent's code")
                if not await shard.wait(session.id, REPLAY_WAIT_S):
                    raise Unavailable(f"session {session.name!r} is still being replayed")
            elif future.settled:
                await self._barrier(shard, session.id)
            elif future is not checked:
                await rt.executor.check_message(future.owner, asked.index, request.value)
                checked = future
            else:
                self._change(events.AnswerRequested(future, number, request.value, digest))
                proposed = True
        if not is_same_message(first, digest):
            raise Conflict(f"{what} already has another answer, and only the first counts")

    def _check_room(self, shard: Shard, session: SessionState, request: rq.Send) -> None:
        value = request.value
        if session.finishing:
            raise Conflict(f"session {session.name!r} has ended")
        if reason := groups.why_crowded(shard, session.id, session.tenant):
            raise Unavailable(reason)
        if request.deferrable and _is_crowded(session, len(value)):
            raise Unavailable(f"session {session.name!r} has no room until its calls under way end")
        if session.unclaimed_messages >= INBOX_MESSAGES_MAX and not request.question:
            if session.is_gateway:  # which reads them all in time
                raise Unavailable(f"session {session.name!r} has yet to take its earlier requests")
            raise TooLarge(f"a session may have {INBOX_MESSAGES_MAX} unread messages")
        has_reserve = len(value) <= RESERVE_MESSAGE_BYTES_MAX and not session.is_gateway
        if session.exceeds(SESSION_BYTES_MAX * (3 if has_reserve else 2) // 2, len(value)):
            raise TooLarge(f"a session may hold {SESSION_BYTES_MAX} bytes")
        if not self._rt.state.may_store(session, len(value)):
            raise Unavailable(self._rt.state.paused[session.tenant])

    async def _bar_opening(self, manager: ShardManager, request: rq.Close) -> None:
        """If the session has yet to open, a copy of its opening may still be on its way."""
        shard, names = manager.shard, names_of(request.session, request.tenant or request.caller)
        since, uid = request.generation, uid_of(request.session, request.generation)
        while await self._find_own(manager, request, load=False) is None:
            if not all(shard.tombstones.is_unused(name, since) for name in (names[0], uid)):
                return
            manager.bar([*names, uid], since)
            await self._barrier(shard, BARRIER)

    async def _close_and_delete(self, manager: ShardManager, request: rq.Close) -> rq.SessionStatus:
        try:
            await self._bar_opening(manager, request)
            session = await self._session(manager, request)
        except Unreadable:
            if (key := naming.unreadable_key(manager.shard, request)) is None:
                raise
            status = listed(self._rt, manager.shard, key, manager.shard.rows[key])
            self._tenants.verify(rq.CREDENTIAL.get())
            manager.delete_unreadable(key)
            await self._await_deletion(manager, key, manager.shard.uid_of(key))
            return status
        self._change(events.CloseRequested(session))
        manager.shard.log.expect_deletion(session.id)
        await self._barrier(manager.shard, session.id)
        await self._delete(manager, session)
        return self._status(session)

    async def _delete(self, manager: ShardManager, session: SessionState) -> None:
        manager.delete(session)
        await self._await_deletion(manager, session.id, session.uid)

    async def _await_deletion(self, manager: ShardManager, key: str, uid: str) -> None:
        deadline_s = self._rt.now() + DELETE_WAIT_S
        while manager.is_deleting(key, uid):
            if (left_s := deadline_s - self._rt.now()) <= 0:
                raise Unavailable(f"session {id_in(key)!r} is closed, and still being deleted")
            await self._await_news(manager.shard, key, left_s)
        await self._barrier(manager.shard, key)

    async def _settle_if_parked(self, shard: Shard, session: SessionState) -> None:
        while session.parked and session.unsettled:
            await self._barrier(shard, session.id)
        _require_resident(shard, session)

    async def _drop_events(self, shard: Shard, session: SessionState, through: int) -> None:
        await self._settle_if_parked(shard, session)
        if through > (count := session.history.event_count):
            raise Conflict(f"session {session.name!r} has no event {through}: its last is {count}")
        self._change(events.DropEventsRequested(session, through))

    async def _resume(self, shard: Shard, session: SessionState, request: rq.Resume) -> None:
        if session.tree is not None and session.tree.woke_at:  # It may be about to park again.
            await self._await_advancing_replay(shard, session)
        await self._settle_if_parked(shard, session)
        is_repeat = request_digest(request.request_id) in session.history.resumes
        if request.abandon_turn and not is_repeat and (why := abandoning.why_not(session)):
            raise Conflict(f"the turn of {session.name!r} cannot be abandoned: {why}")
        self._change(events.Unpark(session, request.request_id, request.abandon_turn))
        await self._await_replay(shard, session)

    # Reading

    async def _mark_awaited(self, shard: Shard, session: SessionState, wait_s: float) -> None:
        """Agents are asked only now, so that no step pays for it. A busy one is not waited for."""
        live = session.tree.live.values() if session.tree else ()
        with suppress(TimeoutError):
            async with asyncio.timeout(wait_s):
                for agent in [each for each in live if len(each.futures) > 1][:ASKED_AGENTS_MAX]:
                    awaited, sleeps = map(set, await self._rt.executor.awaited_calls(agent))
                    for index, future in agent.futures.items():
                        future.span.awaited = index in awaited if awaited else None
                        if index in sleeps:
                            future.span.name = future.call.name
        _require_resident(shard, session)

    async def _chats_of(self, session: SessionState) -> list[tuple[str, ChatState]]:
        """Looking wakes no session."""
        if session.tree is None and not session.finishing:
            if session.history.halted and not session.history.unrun:  # Any step might block.
                raise Conflict(f"the chats of {session.name!r} cannot be read until it is resumed")
            replay = await replay_dry(self._rt, session.id, session.history)
            if session.tree is None and not session.finishing:
                return replay.chats
        live = session.tree.live.items() if session.tree else ()
        return [each for _, agent in live for each in chats_of(agent.start, agent.chats.values())]

    async def _describe(self, manager: ShardManager, request: rq.Describe) -> rq.SessionStatus:
        poll = rq.ReadEvents(request.session, request.tenant, _NO_EVENTS, request.wait_s)
        poll.generation, poll.caller = request.generation, request.caller
        try:
            return (await self._poll(manager, poll)).status
        except Unreadable:
            found = await self._look_up(manager, request, load=False)
            if found.state != "parked":
                raise
        key = naming.key_of(manager.shard, request)
        status = listed(self._rt, manager.shard, key, found)
        await self._barrier(manager.shard, key)
        return status

    async def _read_events(self, manager: ShardManager, request: rq.ReadEvents) -> rq.Events:
        if request.tokens_after is None:
            return await self._poll(manager, request)
        follower = Follower(request, manager.shard)
        try:
            page = await self._poll(manager, request, follower)
            page.live = self._live.last_update(follower)
            return page
        finally:
            self._live.detach(follower)

    async def _poll(
        self, manager: ShardManager, request: rq.ReadEvents, follower: Follower | None = None
    ) -> rq.Events:
        """A poll that waits is mostly ended by the commit that it needs, and so costs none."""
        shard, id, now = manager.shard, naming.key_of(manager.shard, request), self._rt.now
        deadline_s, fresh_seq = now() + request.wait_s, shard.log.unbuilt
        # Most working sessions have a poll, so one does not hurry a replay until its time is up.
        while id in shard.backlog and (left_s := deadline_s - now()) > 0:
            await self._await_news(shard, id, left_s)
        while True:
            found = await self._look_up(manager, request, load=False)
            if not request.generation and 0 < request.after < _NO_EVENTS:
                naming.require_first_use(shard, request)
            lacks_text = follower is not None and bool(follower.positions)
            if isinstance(found, Row) and (lacks_text or _needs_history(found, request)):
                found = await self._session(manager, request)
            id = naming.key_of(shard, request)
            if (
                isinstance(found, SessionState)
                and found.waking
                and deadline_s < now() + STATUS_WAIT_S
            ):
                await self._await_replay(shard, found, waited_s=POLL_WAITED_S)
            old: OldEvents = {}
            if isinstance(found, SessionState) and found.history.sealed_events:
                cursor = request.after * bool(request.cursor_at)
                old = await old_events(shard, found, cursor, max(request.after, 0) + 1)
            page = rq.Events([], status_of(self._rt, id, found))
            if isinstance(found, SessionState):
                _check_cursor(found, request.after, request.cursor_at, old)
                page.events = _events_of(found, request.after, old)
            if follower is not None:
                self._live.attach(follower, id, found)
            left_s, parked = deadline_s - now(), found.state == "parked"
            over = found.state in _OVER  # Even an end needs proof: its id may have been reused.
            parking = parked and isinstance(found, SessionState) and found.unsettled
            if not (page.events or over or (follower and follower.held)) and left_s > 0.002:
                await self._await_news(shard, id, left_s)
            elif shard.log.applied >= fresh_seq and not parking:
                return page
            else:
                await self._barrier(shard, id)


def _require_owned(shard: Shard) -> None:
    if not shard.owned:
        raise ShardMoved(f"shard {shard.number} has moved")


def _must_give_way(session: SessionState) -> bool:
    """It has had a turn since it came into memory, and a message would begin another."""
    if (tree := session.tree) is None or session.is_gateway or not session.turn_began_s:
        return False
    return bool(tree.receivers) and not (tree.steps or tree.held or (session.turn and tree.sleeps))


async def _hurry(shard: Shard, key: str) -> None:
    """An operator must be able to end a session that waits for memory."""
    if (hurry := shard.backlog.hurries.get(key)) is not None:
        hurry()
        await asyncio.sleep(0)


def _require_resident(shard: Shard, session: SessionState) -> None:
    if shard.sessions.get(session.id) is not session:
        raise ShardMoved(f"session {session.name!r} has left this host's memory")


def _is_listening(session: SessionState) -> bool:
    """Whether a receive that its first agent has open is known, to check a message against."""
    return session.root_replayed and not (session.tree and session.tree.on_trial)


def _is_crowded(session: SessionState, more: int) -> bool:
    """Whether the room that is left should be kept for results. That is so only if some are to
    come, and messages take enough of the session for its agent to shed them."""
    history, pending = session.history, session.unsettled_bytes
    full = session.exceeds(SESSION_BYTES_MAX * 13 // 16, pending + more)
    if not full or session.state != "working":
        return False
    read = (entry.value for entry in history.journals.get(ROOT, ()) if entry.timing is None)
    return pending + sum(map(len, chain(history.inbox, read))) >= SESSION_BYTES_MAX // 4


def _is_repeat(session: SessionState, request: rq.Send, digest: int) -> bool:
    message_id = request.message_id
    is_known, first = session.history.find_id(message_id)
    if not is_known:
        is_known, first = message_id in session.posting, session.posting.get(message_id)
    if first is not None and not is_same_message(first, digest):
        raise Conflict(f"the message id {message_id!r} was already used for another body")
    return is_known


def _same(one: bytes, other: bytes, with_notes: bool) -> bool:
    """Whether two sets of arguments are the same. Early clients wrote other notes, or none."""
    if one == other:
        return True
    try:
        first = msgspec.json.decode(one, type=dict[str, msgspec.Raw])
        # This stops at the first other name. A million of them would hold the event loop.
        names = Literal[("", *first)]  # type: ignore[valid-type]
        again = msgspec.json.decode(other, type=dict[names, msgspec.Raw])
    except (msgspec.DecodeError, RecursionError):
        return False
    pairs = ((message_digest(bytes(first[it])), message_digest(bytes(again[it]))) for it in first)
    return first.keys() == again.keys() and all(
        old == new if with_notes else json_part(old) == json_part(new) for old, new in pairs
    )


def _check_size(value: bytes) -> None:
    if len(value) > VALUE_BYTES_MAX:
        raise TooLarge(f"a value may have {VALUE_BYTES_MAX} bytes, and this has {len(value)}")


def _needs_history(row: Row, poll: rq.ReadEvents) -> bool:
    is_ahead = bool(poll.cursor_at) and poll.after > row.events
    return is_ahead or row.events > poll.after or row.state in _OVER


def _check_cursor(session: SessionState, seq: int, at: float, old: OldEvents) -> None:
    """A restore gives numbers to other events, so only its time shows which one a client read."""
    history = session.history
    is_held = history.events_dropped < seq <= history.event_count
    if at and (seq > history.event_count or (is_held and event_of(history, seq, old).at != at)):
        raise Conflict(
            f"session {session.name!r} no longer has the event {seq} that you read, as happens "
            "after a restore from a backup: read its events again from an earlier cursor"
        )


def _events_of(session: SessionState, after: int, old: OldEvents) -> list[rq.SessionEvent]:
    if max(after, 0) < (dropped := session.history.events_dropped):
        raise Conflict(
            f"session {session.name!r} has dropped its first events: read with `after={dropped}`"
        )
    numbers = range(max(after, 0) + 1, session.history.event_count + 1)
    if old:  # The page ends with the segment that was read.
        at_hand = takewhile(lambda seq: seq in old or seq > session.history.events_before, numbers)
        return _page_of(event_of(session.history, seq, old) for seq in at_hand)
    return _page_of(event_of(session.history, seq) for seq in numbers) if numbers else []


def _page_of(found: Iterable[rq.SessionEvent]) -> list[rq.SessionEvent]:
    page, size = list[rq.SessionEvent](), 0
    for event in islice(found, PAGE_EVENTS_MAX):
        page.append(event)
        if (size := size + len(event.value) + len(event.schema)) > PAGE_BYTES:
            break
    return page
