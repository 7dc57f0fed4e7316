"""The client. Ids are made here before the first try, so a retry is never a second turn."""

from __future__ import annotations

import asyncio
import secrets
from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from math import inf
from os import PathLike
from random import Random, SystemRandom
from ssl import SSLContext
from typing import TYPE_CHECKING, Any, Generic, Self, TypeVar, cast

from msgspec import Raw, UnsetType, json
from msgspec.structs import replace

from stoker.api.bodies import Body, Emitted, EventPage, SessionPage, Status, TextCursor, Timeline
from stoker.api.checks import (
    PAGE_SESSIONS_MAX,
    check_agents,
    check_labels,
    check_name,
    check_question,
    check_session_key,
)
from stoker.api.grants import Grant, UserToken
from stoker.client import files
from stoker.client.errors import PartialListing, SessionFailed, why_stopped
from stoker.client.failover import Doubt, Failover, doubting
from stoker.client.links import DirectLink, HostLink, HttpLink, session_of
from stoker.client.operations import OperatorMethods
from stoker.errors import (
    BadRequest,
    ConfigError,
    Conflict,
    Forbidden,
    Gone,
    NotFound,
    Refused,
    Stale,
    StokerError,
    Unavailable,
)
from stoker.limits import RETRY_AFTER_MAX_S
from stoker.observe.overview import Overview
from stoker.protocol import requests
from stoker.protocol.files import KeptName, KeptNames
from stoker.protocol.requests import ClusterStats, Provisional, Sessions, State
from stoker.protocol.sharding import id_in
from stoker.workflow.checkpoints import Checkpoint
from stoker.workflow.encoding.clients import (
    arguments_as_written_before,
    as_written_before,
    read_output,
    require_readable,
    write_arguments,
    write_message,
)
from stoker.workflow.files import File

if TYPE_CHECKING:
    import typing_extensions

    T = typing_extensions.TypeVar("T", default=Any)
else:
    T = TypeVar("T")
B = TypeVar("B", bound=Body)

ANY: Any = Any
POLL_S = 30.0
TRY_TOKEN_S = 5.0
_Poll = requests.Describe | requests.ReadEvents


@dataclass(frozen=True, slots=True)
class Event(Generic[T]):
    """A value that the session emitted. `seq` starts at 1 and has no gaps."""

    seq: int
    at: float
    value: T
    replaces: tuple[str, ...] = field(default=(), compare=False, repr=False, kw_only=True)
    """From `stream`: the calls that have ended since its agent's last event."""

    def covers(self, future: str) -> bool:
        """Whether it replaces that future's live text. A child agent stands for all its calls."""
        return any(f"{future}.".startswith(f"{each}.") for each in self.replaces)


@dataclass(frozen=True, slots=True)
class Question(Event[T]):
    """An event that asks for an answer, which `schema` describes."""

    schema: dict[str, Any]
    closed: bool = field(default=False, compare=False)
    """It had been answered or withdrawn when it was read."""

    @property
    def id(self) -> str:
        """What `answer` takes in its place. A restore can give its `seq` to another question."""
        return f"{self.seq}@{self.at}"


class AsyncClient(OperatorMethods):
    """A cluster, through any of its hosts.

    `hosts` are URLs (a list, or one string with commas), or `Sessions` objects in this process.
    A request moves between hosts until it is served. It raises `Unavailable` once it has failed
    for `timeout_s`; with None it never gives up. If no host has answered it at all,
    `connect_timeout_s` is the limit too. `tenant` is for operators who act for one.
    """

    def __init__(
        self,
        hosts: str | Sessions | Sequence[str | Sessions],
        *,
        token: str | None = None,
        tenant: str | None = None,
        timeout_s: float | None = 60.0,
        connect_timeout_s: float = inf,
        ssl: SSLContext | None = None,
        rng: Random | None = None,
    ) -> None:
        if isinstance(hosts, str):
            hosts = hosts.replace(",", " ").split()
        links = [
            HttpLink(host, token, ssl) if isinstance(host, str) else DirectLink(host)
            for host in (hosts if isinstance(hosts, Sequence) else [hosts])
        ]
        if not links:
            raise ConfigError("a client needs the address of at least one host")
        self._tenant = None if tenant is None else check_name("tenant", tenant)
        self._urls, self._ssl = [it.name for it in links if isinstance(it, HttpLink)], ssl
        self._rng = rng or SystemRandom()
        self._failover = Failover(links, timeout_s, self._rng, connect_timeout_s)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exc_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Drop the connections. Sessions carry on."""
        await self._failover.close()

    def session(self, id: str, *, tenant: str | None = None) -> AsyncSession:
        """A handle on a session that is already open. Nothing is sent."""
        return AsyncSession(self, check_session_key(id), self._tenant_or(tenant))

    async def open(
        self,
        agent: str,
        args: Mapping[str, Any] | None = None,
        *,
        id: str | None = None,
        group: str = "",
        labels: Mapping[str, str] | None = None,
        keep: bool = False,
        tenant: str | None = None,
        stream: bool = False,
        wait: bool = True,
        ticket: str = "",
    ) -> AsyncSession:
        """Start `agent` with `args`, or rejoin the session `id` if it was started just so.

        A full cluster is waited for in line. With `wait=False` it raises `Refused` instead: keep
        the place by calling again with the same `id` and the error's `ticket`.
        `stream` says that a viewer is coming, which matters only if `stream_unwatched` is off.
        In a `group`, such as one user's, its id becomes `GROUP,ID`. `list` selects by that and by
        `labels`. With `keep` it never expires.
        """
        id, prefix = self._new_id() if id is None else id, group and f"{group},"
        session = self.session(prefix + id.removeprefix(prefix), tenant=tenant)
        args = dict(args or {})
        encoded = write_arguments(args)
        request = requests.Open(session.id, session.tenant, agent, encoded, ticket, stream)
        request.labels, request.keep = check_labels(labels or {}), keep
        request.generation, doubt = await session._read_generation(opening=True), Doubt()
        with doubting(doubt, f"Session {session.id!r} may have opened", Conflict, Gone):
            while True:
                try:
                    session._generation = await self._enter(session, request, doubt, wait)
                    return session
                except Stale:
                    request = replace(request, generation=await session._read_rivals_generation())
                except Conflict:
                    earlier = arguments_as_written_before(encoded, args)
                    if earlier == encoded or request.args != encoded:
                        raise
                    request = replace(request, args=earlier)

    async def _enter(
        self, session: AsyncSession, request: requests.Open, doubt: Doubt, wait: bool
    ) -> str:
        """Wait for admission, and return the generation that was admitted.

        Any try may have been sent twice, so `Gone` is final. A generation expires after many
        deletions, so it is renewed in line. The next is read before a try, whose refusal then
        shows that nothing ran and was deleted before the next was made.
        """
        renewed, waited_s = request.generation, 0.0
        while True:
            try:
                await self._ask(request, Status, doubt=doubt)
                return request.generation
            except Refused as refusal:
                if not wait:
                    raise
                session.refusals += 1
                ticket, retry_after_s = refusal.ticket or request.ticket, refusal.retry_after_s
                waited_s += retry_after_s
                self._failover.explain(waited_s, str(refusal))
            request = replace(request, ticket=ticket, generation=renewed)
            await asyncio.sleep(min(max(retry_after_s, 0.01), RETRY_AFTER_MAX_S))
            renewed = await session._read_generation(opening=True)

    async def list(
        self,
        *,
        state: State | None = None,
        group: str = "",
        labels: Mapping[str, str] | None = None,
        order: requests.Order = "id",
        limit: int | None = None,
        tenant: str | None = None,
    ) -> Sequence[Status]:
        """Up to `limit` sessions: all by default, though of the slowest 5,000 at most.

        The order `updated` has the latest first. A `group` is read from one host, and any other
        listing from all of them.

        Raises `Unavailable` rather than leave some out. If a damaged shard is the cause, the error
        is a `PartialListing`, which holds the rest.
        """
        found: list[Status] = []
        unreadable: set[int] = set()
        while limit is None or len(found) < limit:
            size = min(limit - len(found), PAGE_SESSIONS_MAX) if limit else PAGE_SESSIONS_MAX
            after = found[-1].id if found else ""
            request = requests.ListSessions(self._tenant_or(tenant), state, order, after, size)
            request.group = group and check_name("group", group)
            request.labels = check_labels(labels or {})
            request.after_updated_at = found[-1].updated_at if found and order == "updated" else 0.0
            page = await self._ask(request, SessionPage)
            found += page.sessions
            unreadable.update(page.unreadable_shards)
            if order == "slowest" or len(page.sessions) < size:
                break
        if unreadable:
            raise PartialListing(found, sorted(unreadable))
        return found

    async def user_token(
        self,
        *,
        group: str = "",
        session: str = "",
        agents: Sequence[str] = (),
        sessions_max: int = 100,
        templates: Sequence[str] = (),
        ttl_s: float = 900.0,
    ) -> UserToken:
        """A token for a browser, with which to use one session of this tenant or those of one
        group. It opens only `agents`, and ends after `ttl_s`, or when this client's token does."""
        if isinstance(agents, str) or isinstance(templates, str):
            raise BadRequest("`agents` and `templates` are lists of names")
        grant = Grant(group, session, tuple(agents), sessions_max, tuple(templates), ttl_s)
        return await self._failover.call(lambda link: link.mint(grant))

    async def overview(self) -> Overview:
        """For operators: the cluster at a glance, and what is wrong with it."""
        return await self._failover.call(lambda link: link.overview())

    async def stats(self) -> ClusterStats:
        """For operators: the figures of every host and instance."""
        return await self._ask(requests.ReadStats(), ClusterStats)

    async def drain(self, name: str, *, undo: bool = False) -> int:
        """For operators: stop giving work to a node or an instance. Returns how much it holds."""
        with doubting(doubt := Doubt(), "The request may have landed", NotFound):
            drained = await self._ask(requests.Drain(name, undo), requests.Drained, doubt=doubt)
        return drained.remaining

    async def drain_remaining(self, name: str) -> int:
        """For operators: how much it still holds. Raises `Conflict` if its drain was undone."""
        return (await self._ask(requests.Drain(name, only_ask=True), requests.Drained)).remaining

    async def forget(self, name: str) -> None:
        """For operators: forget a node that has stopped for good, so that no call waits for it."""
        await self._ask(requests.Forget(name), requests.Drained)

    async def _is_accepted(self, token: str) -> bool:
        """Whether a host is seen to accept another token than this client's own."""
        try:
            other = AsyncClient(self._urls, token=token, timeout_s=TRY_TOKEN_S, ssl=self._ssl)
            async with other:
                await other.tenants()
        except StokerError as error:
            return isinstance(error, Forbidden)
        return True

    def _tenant_or(self, tenant: str | None) -> str | None:
        return self._tenant if tenant is None else check_name("tenant", tenant)

    def _new_id(self) -> str:
        return self._rng.randbytes(12).hex()

    async def _ask(self, request: requests.Request, kind: type[B], doubt: Doubt | None = None) -> B:
        wait_s = request.wait_s if isinstance(request, _Poll) else 0.0
        if isinstance(request, requests.ChangeWithId):
            request = replace(request, request_id=secrets.token_hex(16))

        async def once(link: HostLink) -> B:
            nonlocal request
            sent = request
            if isinstance(request, _Poll):
                # A retry does not wait, so that it ends the outage at once if the cluster is back.
                request = replace(request, wait_s=0.0)
            body = await link.ask(sent)
            if isinstance(body, SessionPage) and not (body.complete or body.unreadable_shards):
                raise Unavailable("some hosts did not list their sessions")
            assert isinstance(body, kind)
            return body

        return await self._failover.call(once, wait_s, session_of(request), doubt)


class AsyncSession:
    """One session. `cursor` is the last event that this handle has given out; reading goes on
    from there. `refusals` counts the times that admission control refused it.

    A handle keeps to the first session that it finds, and never reaches a later one with that id.
    """

    __slots__ = (
        "_client",
        "_generation",
        "_last",
        "_unread",
        "cursor",
        "id",
        "refusals",
        "tenant",
        "text_cursor",
    )

    def __init__(self, client: AsyncClient, id: str, tenant: str | None) -> None:
        self._client = client
        self._generation = ""
        self._unread: dict[int, Emitted] = {}
        self._last = 0, 0.0
        """The number and time of the event that it gave out last."""
        self.id = id
        self.tenant = tenant
        self.cursor = 0
        self.text_cursor = ""
        self.refusals = 0

    def __repr__(self) -> str:
        return f"<session {self.id}>"

    async def send(self, value: object, *, id: str | None = None, stream: bool = False) -> Status:
        """Returns once the message is durable. Give `id` to make your own retries safe too."""
        message_id = self._client._new_id() if id is None else check_name("message id", id)
        encoded = write_message(value)
        request = requests.Send(self.id, self.tenant, message_id, encoded, stream)
        warning = f"Message {message_id!r} may have landed"
        try:
            return await self._change(request, warning)
        except Conflict:
            if (earlier := as_written_before(encoded, value)) == encoded:
                raise
        return await self._change(replace(request, value=earlier), warning)

    async def answer(
        self, question: Event[Any] | str, value: object, *, stream: bool = False
    ) -> Status:
        """Answer a question, given as its event or its `id`. Returns once that is durable.

        Raises `BadRequest` if the value does not fit, which leaves the question open, and
        `Conflict` if the question was withdrawn or has another answer.
        """
        seq, at = _identify(question)
        encoded = write_message(value, "the answer")
        request = requests.Send(
            self.id, self.tenant, "", encoded, stream, question=seq, asked_at=at
        )
        return await self._change(request, "The answer may have landed")

    async def questions(self, returns: type[T] = ANY) -> Sequence[Question[T]]:
        """The open ones, oldest first. This does not move `cursor`."""
        found: list[Event[T]] = []
        while True:
            request = requests.ReadQuestions(self.id, self.tenant, found[-1].seq if found else 0)
            page = await self._ask(request, EventPage)
            found += (_read_event(each, returns) for each in page.events)
            if not page.events or found[-1].seq == page.status.questions[-1]:
                return cast(list[Question[T]], found)

    async def next_event(self, returns: type[T] = ANY) -> Event[T]:
        """Wait for the event after `cursor`. Raises `SessionEnded` if there will be none."""
        return await self._next_event(returns, inf)

    async def _next_event(self, returns: type[T], timeout_s: float) -> Event[T]:
        require_readable(returns)
        waits = _waits_within(timeout_s)
        while (emitted := self._unread.pop(self.cursor + 1, None)) is None:
            request = requests.ReadEvents(self.id, self.tenant, self.cursor, next(waits))
            request.cursor_at = self._time_of(self.cursor)
            page = await self._ask(request, EventPage)
            if page.status.stopped and self.cursor >= page.status.events:
                raise why_stopped(page.status)
            self._unread = {each.seq: each for each in page.events}
        return self._deliver(emitted, returns)

    async def events(
        self, returns: type[T] = ANY, *, after: int | None = None
    ) -> AsyncGenerator[Event[T]]:
        """Every event past `after` (or `cursor`), once and in order, until the session ends.

        Raises `SessionFailed` if it fails or parks.
        """
        async with aclosing(self._follow(returns, after, None)) as items:
            async for item in items:
                if isinstance(item, Event):
                    yield item

    def stream(
        self,
        returns: type[T] = ANY,
        *,
        after: int | None = None,
        agents: Sequence[str] = (),
        text_after: str = "",
    ) -> AsyncGenerator[Event[T] | Provisional]:
        """As `events`, with the live text of the calls under way, each from its start. `agents`
        limits that to the calls of these agents' paths, or with these labels. To go on with the
        text of a stream that raised, give its handle's `text_cursor` as `text_after`."""
        names = [agents] if isinstance(agents, str) else agents
        if any("," in name or not name for name in names):
            raise BadRequest("a name in `agents` cannot be empty or hold a comma")
        return self._follow(returns, after, text_after, check_agents(",".join(names)))

    async def drop_events(self, through: int | None = None) -> Status:
        """Forget the events up to `through` (or `cursor`), so that they no longer count towards the
        session's size. Nobody can read them afterwards."""
        through = self.cursor if through is None else through
        return await self._change(
            requests.DropEvents(self.id, self.tenant, through, self._time_of(through))
        )

    async def result(self, returns: type[T] = ANY) -> T:
        """Wait for what the agent returns. Raises `SessionFailed` if it will not."""
        return await self._result(returns, inf)

    async def _result(self, returns: type[T], timeout_s: float) -> T:
        require_readable(returns)
        waits = _waits_within(timeout_s)
        while True:
            status = await self._ask(requests.Describe(self.id, self.tenant, next(waits)), Status)
            if status.state == "done":
                return _decode("the result", status.result, status.notes, returns)
            if status.stopped:
                raise SessionFailed(status)

    async def status(self) -> Status:
        request = requests.Describe(self.id, self.tenant, generation=self._generation)
        status = await self._client._ask(request, Status)
        # The reply pins a new handle. Asking for the generation first would load the session.
        self._generation = self._generation or status.generation
        if request.generation or status.generation == self._generation:
            return status
        return await self.status()  # Another call has pinned the handle meanwhile.

    async def messages(self, returns: type[T] = ANY) -> Sequence[Event[T]]:
        """The messages that it still holds, oldest first, read as events are.
        `at` is when the agent was given one, or 0 if it has not been."""
        found: list[Event[T]] = []
        while True:
            request = requests.ReadMessages(self.id, self.tenant, found[-1].seq if found else 0)
            if not (page := (await self._ask(request, EventPage)).events):
                return found
            for each in page:
                value = _decode(f"message {each.seq}", each.value, each.notes, returns)
                found.append(Event(each.seq, each.at, value))

    async def timeline(self, turn: int = 0) -> Timeline:
        """The futures of a turn, and where its time went. Turns count from 1; 0 is the latest."""
        return await self._ask(requests.ReadTimeline(self.id, self.tenant, turn), Timeline)

    async def chats(self) -> Sequence[requests.ChatMessage]:
        """For operators: the messages of the chats that its live agents hold now."""
        found: list[requests.ChatMessage] = []
        while True:
            request = requests.ReadChats(self.id, self.tenant, len(found))
            if not (page := (await self._ask(request, EventPage)).events):
                return found
            found += (json.decode(each.value, type=requests.ChatMessage) for each in page)

    async def checkpoints(self) -> Sequence[KeptName]:
        """The names that it has files under: its checkpoints, its uploads and its workspaces."""
        return await files.kept_names(self)

    def files(self, name: str) -> files.AsyncFiles:
        """A handle on the files under one of those names. Nothing is sent."""
        return files.AsyncFiles(self, name)

    async def upload(
        self,
        source: bytes | str | PathLike[str],
        *,
        path: str = "",
        name: str | None = None,
        media_type: str = "",
    ) -> File:
        """Keep these bytes, or this local file, as the only file of a checkpoint. Returns once that
        is durable. By default `name` is a new one, and `path` is the local file's own name."""
        return await files.upload(self, source, path, name, media_type, self._client._new_id())

    async def keep(self, name: str, source: Checkpoint) -> Checkpoint:
        """Keep the files of any checkpoint of its tenant under a name of its own."""
        return await files.keep(self, name, source)

    async def cancel(self) -> Status:
        """Cancel the agent, and let it clean up."""
        return await self._change(requests.Cancel(self.id, self.tenant))

    async def close(self) -> Status:
        """End the session now, running none of its code."""
        return await self._change(requests.Close(self.id, self.tenant))

    async def delete(self) -> None:
        """Close the session if it has not ended, and delete it now with its events and result.
        It is no error if there is none, since a retry finds none. No earlier `open` can land after
        this, even one that was refused."""
        request = requests.Close(self.id, self.tenant, delete=True)
        with suppress(NotFound):
            await self._change(request)
        if not self._generation:
            request = replace(request, generation=await self._read_generation(opening=True))
            with suppress(NotFound):
                await self._client._ask(request, Status)
            with suppress(NotFound):
                await self._change(request)  # An opening may have landed just before the bar.

    async def resume(self, *, abandon_turn: bool = False) -> Status:
        """Replay a parked session again. With `abandon_turn`, its first agent begins again from
        its last restart instead, and the message that began the turn is dropped."""
        return await self._change(requests.Resume(self.id, self.tenant, abandon_turn=abandon_turn))

    async def _read_generation(self, opening: bool = False, waking: bool = False) -> str:
        request = requests.ReadGeneration(self.id, self.tenant, opening, waking=waking)
        return (await self._client._ask(request, requests.SessionGeneration)).generation

    async def _read_rivals_generation(self) -> str:
        """Read the generation of the session that opened first, perhaps by our own retry."""
        try:
            return await self._read_generation()
        except NotFound:
            raise Gone(
                f"session {self.id!r} was opened and deleted meanwhile. "
                "To run it again, open it anew"
            ) from None

    async def _pin(self, waking: bool = False) -> str:
        """A try may land late and a wait may move, so each says which session it is for."""
        if not self._generation:
            generation = await self._read_generation(waking=waking)
            self._generation = self._generation or generation
        return self._generation

    async def _change(
        self, request: requests.OfSession, warning: str = "The request may have landed"
    ) -> Status:
        with doubting(doubt := Doubt(), warning, Conflict, NotFound):
            return await self._ask(request, Status, doubt)

    async def _change_files(self, request: requests.FilesChange) -> None:
        with doubting(doubt := Doubt(), "The request may have landed", Conflict, NotFound):
            await self._ask(request, KeptNames, doubt)

    @property
    def _name(self) -> str:
        """The id that its tenant knows it by."""
        return id_in(self.id)

    async def _ask(
        self, request: requests.OfSession, kind: type[B], doubt: Doubt | None = None
    ) -> B:
        request.generation = await self._pin(waking=isinstance(request, requests.Send))
        return await self._client._ask(request, kind, doubt)

    async def _follow(
        self,
        returns: type[T],
        after: int | None,
        tokens_after: str | None,
        agents: tuple[str, ...] = (),
    ) -> AsyncGenerator[Event[T] | Provisional]:
        require_readable(returns)
        after = self.cursor if after is None else after
        request = requests.ReadEvents(
            self.id, self.tenant, after, 0.0, tokens_after, self._time_of(after), agents
        )
        request.generation = await self._pin()
        async with aclosing(self._client._failover.follow(request)) as items:
            async for item in items:
                if isinstance(item, Emitted):
                    yield self._deliver(item, returns)
                elif isinstance(item, Provisional):
                    yield item
                elif isinstance(item, TextCursor):
                    self.text_cursor = item.value
                elif isinstance(item, Status) and item.state in ("failed", "parked"):
                    raise SessionFailed(item)

    def _deliver(self, emitted: Emitted, returns: type[T]) -> Event[T]:
        event, self.cursor = _read_event(emitted, returns), emitted.seq
        self._last = event.seq, event.at
        return event

    def _time_of(self, cursor: int) -> float:
        seq, at = self._last
        return at if seq == cursor else 0.0


def _read_event(emitted: Emitted, returns: type[T]) -> Event[T]:
    value = _decode(f"event {emitted.seq}", emitted.value, emitted.notes, returns)
    seq, at, replaces = emitted.seq, emitted.at, tuple(emitted.replaces or ())
    if isinstance(emitted.schema, Raw):
        schema = json.decode(emitted.schema)
        return Question(seq, at, value, schema, emitted.closed is True, replaces=replaces)
    return Event(seq, at, value, replaces=replaces)


def _waits_within(timeout_s: float) -> Iterator[float]:
    """How long each poll may wait. There is always one, so what is there already is found."""
    now = asyncio.get_running_loop().time
    until_s = now() + timeout_s
    while True:
        yield round(min(max(until_s - now(), 0.0), POLL_S), 3)
        if now() >= until_s:
            raise TimeoutError


def _decode(what: str, data: Raw, notes: Raw | UnsetType, returns: type[T]) -> T:
    return cast(T, read_output(returns, data, what, notes or b""))


def _identify(question: Event[Any] | str) -> tuple[int, float]:
    if isinstance(question, Event):
        return check_question(question.seq), question.at
    seq, _, at = str(question).partition("@")
    try:
        return check_question(seq), float(at)
    except ValueError:
        raise BadRequest(
            f"{str(question)[:40]!r} is not a question's id, which looks like 2@1767225600.25: "
            "read the session's questions to get it"
        ) from None
