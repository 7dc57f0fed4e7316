"""What JSON cannot say reaches a client beside it."""

from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import aiohttp
import pytest

from stoker.api.queries import read_query
from stoker.client import AsyncClient
from stoker.errors import BadRequest
from tests.api.app import Booking
from tests.api.rig import running
from tests.client.test_client import client  # noqa: F401
from tests.workflow.doors import structure

START = datetime(2031, 3, 29, 9, tzinfo=ZoneInfo("Europe/Paris"))


def bookings(count):
    rooms = [{}, {"room": "any"}]
    return [Booking(at=START + timedelta(days=n), **rooms[n % 2]) for n in range(count)]


@pytest.mark.parametrize("count", [2, 3000])
async def test_results_and_events_keep_their_zones_and_unset_fields(client, count):  # noqa: F811
    session = await client.open("confirm", {"bookings": (sent := bookings(count))})
    assert structure(await session.result(list[Booking])) == structure(sent)
    assert structure((await session.next_event(list[Booking])).value) == structure(sent)
    (streamed,) = [each.value async for each in session.events(list[Booking], after=0)]
    assert structure(streamed) == structure(sent)


async def test_a_client_that_ignores_notes_gets_plain_json():
    plain = [{"at": "2031-03-29T09:00:00+01:00", "room": "any"}]
    async with running() as rig, AsyncClient(rig.url) as own, aiohttp.ClientSession() as http:
        assert (
            await (await own.open("confirm", {"bookings": bookings(1)}, id="s")).result() == plain
        )
        page = await (await http.get(f"{rig.url}/v1/sessions/s/events")).json()
    assert page["events"][0]["value"] == page["status"]["result"] == plain
    assert {"at": ["0", "at"], "zone": "Europe/Paris"} in page["status"]["notes"]


@pytest.mark.parametrize("value", [{"$stoker": [], "value": 1}, "\x1e[]"])
async def test_a_value_that_looks_as_if_it_had_notes_has_none(client, value):  # noqa: F811
    assert await (await client.open("same", {"value": value})).result() == value


async def test_a_host_that_cannot_read_notes_refuses_a_python_clients_values(monkeypatch):
    def read_as_an_earlier_host(request, kind, **overrides):
        if "notes" in request.query:
            raise BadRequest("unknown field `notes`")
        return read_query(request, kind, **overrides)

    monkeypatch.setattr("stoker.api.queries.read_query", read_as_an_earlier_host)
    async with running() as rig, AsyncClient(rig.url) as own:
        session = await own.open("echo")
        for value in "plain", bookings(1):
            with pytest.raises(BadRequest, match="notes"):
                await session.send(value)
        with pytest.raises(BadRequest, match="notes"):
            await own.open("confirm", {"bookings": bookings(1)})
