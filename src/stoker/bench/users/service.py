"""Stoker as the users see it: through the public client."""

from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager

from aiohttp import ClientSession

from stoker.bench.kit import RESTARTING_AGENT, ROOT_AGENT, Kit, tenant_name
from stoker.bench.planning.work import SessionWork, TurnWork, watched_agents
from stoker.bench.records import Seen, digest, step_id
from stoker.bench.users.clients import Clients
from stoker.bench.users.gateway import GatewayVisit
from stoker.bench.users.load import Visit
from stoker.bench.users.viewer import Viewer
from stoker.bench.workload.app import TurnAnswer
from stoker.client import AsyncClient, AsyncSession, Provisional
from stoker.client.errors import InDoubt
from stoker.errors import NotFound, StokerError


class StokerService:
    own_refusals = 0

    def __init__(
        self,
        client: AsyncClient,
        kit: Kit,
        clients: Clients | None = None,
        http: ClientSession | None = None,
        stored: range = range(0),
    ) -> None:
        """`http` is for the gateway. With none, its sessions are played as plain ones.

        The `stored` sessions share one client, as an import would. With a client for each request,
        their TLS handshakes cost more than all the rest of making them."""
        self._stored, self._in_bulk = stored, Clients(client)
        self._http = http
        self.clients = clients or Clients(client)
        self.kit = kit

    async def open(self, session: SessionWork, first: TurnWork | None, ticket: str) -> Visit:
        if session.style == "gateway" and self._http:
            return GatewayVisit(self._http, self.clients, self.kit, session)
        visit = _Visit(self, session, self._in_bulk if session.number in self._stored else None)
        await visit.open(first, ticket)
        return visit


class _Visit:
    def __init__(
        self, service: StokerService, session: SessionWork, clients: Clients | None = None
    ) -> None:
        self._clients = clients or service.clients
        self._kit = service.kit
        self._session = session
        self._id, self._tenant = f"session-{session.number}", tenant_name(session.tenant)
        self._kept: AsyncSession | None = None
        """The handle that opened it, if that one's client lasts."""
        self._cursor = 0

    async def open(self, first: TurnWork | None, ticket: str) -> None:
        session = self._session
        async with self._clients.of(self._tenant) as client:
            try:
                handle = await client.open(
                    RESTARTING_AGENT if session.style == "restarting" else ROOT_AGENT,
                    {"session": session, "turn": first},
                    id=self._id,
                    tenant=self._tenant,
                    stream=bool(first and watched_agents(session, first)),
                    wait=False,
                    ticket=ticket,
                )
            except InDoubt as error:
                # A refused user comes back with the same id, so an earlier try may as well land.
                raise error.__cause__ or error from None
        self._kept = handle if client is self._clients.shared else None

    async def send(self, turn: TurnWork) -> None:
        async with self._reaching(turn) as handle:
            watched = watched_agents(self._session, turn)
            await handle.send(turn, id=f"turn-{turn.index}", stream=bool(watched))

    async def answer(self, turn: TurnWork) -> str:
        if watched := watched_agents(self._session, turn):
            step = step_id(turn.session, turn.index)
            return await self._watch(turn, Viewer(self._kit, step, watched))
        async with self._reaching(turn) as handle:
            while (answer := (await handle.next_event(TurnAnswer)).value).turn < turn.index:
                self._see(Seen.REPEATED, answer.turn)
        return answer.text

    async def audit(self) -> None:
        async with self._clients.of(self._tenant) as client:
            again = client.session(self._id, tenant=self._tenant)
            try:
                kept = (await again.status()).events
                while again.cursor < min(kept, self._cursor):
                    answer = (await again.next_event(TurnAnswer)).value
                    self._see(Seen.REREAD, answer.turn, digest(answer.text))
            except NotFound:
                kept = -1
        if kept < self._cursor:
            self._see(Seen.LOST, again.cursor)

    async def close(self) -> None:
        async with self._reaching(None) as handle:
            await handle.close()

    async def _watch(self, turn: TurnWork, viewer: Viewer) -> str:
        answer = None
        try:
            return (answer := await self._follow(turn, viewer))
        finally:
            viewer.close(answered=answer is not None)

    async def _follow(self, turn: TurnWork, viewer: Viewer) -> str:
        chosen = list(viewer.labels) if self._session.watch == "one" else ()
        async with (
            self._reaching(turn, at_one_host=True) as handle,
            aclosing(handle.stream(TurnAnswer, agents=chosen)) as items,
        ):
            async for item in items:
                if isinstance(item, Provisional):
                    viewer.show(item)
                elif item.value.turn < turn.index:
                    self._see(Seen.REPEATED, item.value.turn)
                else:
                    return item.value.text
        raise StokerError("the session ended without an answer")

    @asynccontextmanager
    async def _reaching(
        self, turn: TurnWork | None, at_one_host: bool = False
    ) -> AsyncIterator[AsyncSession]:
        """A handle that goes on from the last event that the user has read."""
        async with self._clients.of(self._tenant, at_one_host) as client:
            handle = self._kept if client is self._clients.shared else None
            handle = handle or client.session(self._id, tenant=self._tenant)
            handle.cursor = self._cursor
            try:
                yield handle
            except NotFound:
                if turn:
                    self._see(Seen.LOST, turn.index)
                raise
            finally:
                self._cursor = handle.cursor

    def _see(self, event: Seen, turn: int, value: int = 0) -> None:
        self._kit.record_visit(event, step_id(self._session.number, turn), value)
