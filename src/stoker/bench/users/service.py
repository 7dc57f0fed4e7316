"""Stoker as the users see it: through the public client."""

from stoker.bench.kit import ROOT_AGENT, Kit
from stoker.bench.planning.work import SessionWork, TurnWork
from stoker.bench.records import Seen, digest, step_id
from stoker.bench.users.load import Visit
from stoker.bench.workload.app import TurnAnswer
from stoker.client import AsyncClient, AsyncSession
from stoker.client.errors import InDoubt
from stoker.errors import NotFound


class StokerService:
    own_refusals = 0

    def __init__(self, client: AsyncClient, kit: Kit) -> None:
        self.client = client
        self.kit = kit

    async def open(self, session: SessionWork, first: TurnWork | None, ticket: str) -> Visit:
        try:
            handle = await self.client.open(
                ROOT_AGENT,
                {"session": session, "turn": first},
                id=f"session-{session.number}",
                tenant=f"tenant-{session.tenant}",
                wait=False,
                ticket=ticket,
            )
        except InDoubt as error:
            # A refused user comes back with the same id, so an earlier try may as well land.
            raise error.__cause__ or error from None
        return _Visit(self, handle, session.number)


class _Visit:
    def __init__(self, service: StokerService, handle: AsyncSession, number: int) -> None:
        self._service = service
        self._handle = handle
        self._number = number

    async def send(self, turn: TurnWork) -> None:
        try:
            await self._handle.send(turn, id=f"turn-{turn.index}")
        except NotFound:
            self._see(Seen.LOST, turn.index)
            raise

    async def answer(self, turn: TurnWork) -> str:
        try:
            while (answer := (await self._handle.next_event(TurnAnswer)).value).turn < turn.index:
                self._see(Seen.REPEATED, answer.turn)
        except NotFound:
            self._see(Seen.LOST, turn.index)
            raise
        return answer.text

    async def audit(self) -> None:
        again = self._service.client.session(self._handle.id, tenant=self._handle.tenant)
        try:
            kept = (await again.status()).events
            while again.cursor < min(kept, self._handle.cursor):
                answer = (await again.next_event(TurnAnswer)).value
                self._see(Seen.REREAD, answer.turn, digest(answer.text))
        except NotFound:
            kept = -1
        if kept < self._handle.cursor:
            self._see(Seen.LOST, again.cursor)

    async def close(self) -> None:
        await self._handle.close()

    def _see(self, event: Seen, turn: int, value: int = 0) -> None:
        self._service.kit.record_visit(event, step_id(self._number, turn), value)
