"""Clients of formats 1 and 2 wrote a set in the order in which Python lists it."""

from dataclasses import dataclass
from typing import Annotated

import aiohttp
import pydantic
import pytest

from stoker.client import AsyncClient
from stoker.errors import Conflict
from tests.api.rig import running

IDS = [8, 9, 10]


@dataclass
class Team:
    members: set[int]
    name: str = ""


@pytest.mark.parametrize(
    ("make", "earlier"),
    [(set, IDS), (lambda ids: Team(members=ids), {"members": IDS, "name": ""})],
)
async def test_an_upgraded_client_repeats_a_request_with_a_set(make, earlier):
    async with running() as rig, AsyncClient(rig.url) as own:
        async with aiohttp.ClientSession(f"{rig.url}/v1/sessions/", raise_for_status=True) as http:
            await http.put("s", json={"agent": "same", "args": {"value": earlier}})
            echo = await own.open("echo", id="e")
            await http.put("e/messages/1", json=earlier)

        assert await (await own.open("same", {"value": make(IDS)}, id="s")).result() == earlier
        await echo.send(make(IDS), id="1")
        for other in make([8, 9, 11]), IDS[::-1]:
            with pytest.raises(Conflict):
                await own.open("same", {"value": other}, id="s")
            with pytest.raises(Conflict):
                await echo.send(other, id="1")
        await echo.send("bye")
        assert await echo.result() == 1


async def test_an_open_conflicts_although_its_value_is_never_written_alike():
    nonces = iter(range(100))
    seal = pydantic.PlainSerializer(lambda text: f"{next(nonces)}:{text}")
    unseal = pydantic.AfterValidator(lambda text: text.rpartition(":")[2])
    card = pydantic.create_model("Card", number=(Annotated[str, seal, unseal], ...))
    async with running() as rig, AsyncClient(rig.url) as own:
        await own.open("same", {"value": card(number="1")}, id="s")
        with pytest.raises(Conflict):
            await own.open("same", {"value": card(number="2")}, id="s")
    assert next(nonces, None) is not None
