"""The Python client: `AsyncClient`, and `Client`, which is the same and blocks."""

from stoker.api.bodies import Status
from stoker.client.asynchronous import AsyncClient, AsyncSession, Event, Question
from stoker.client.blocking import Client, Session
from stoker.client.errors import PartialListing, SessionEnded, SessionFailed, TokenInDoubt
from stoker.protocol.requests import Provisional

__all__ = [
    "AsyncClient",
    "AsyncSession",
    "Client",
    "Event",
    "PartialListing",
    "Provisional",
    "Question",
    "Session",
    "SessionEnded",
    "SessionFailed",
    "Status",
    "TokenInDoubt",
]
