"""Bugs about model servers that are still open."""

import asyncio
from datetime import datetime

import msgspec
import pytest

import stoker
from stoker.standins.samples import sample_json
from tests.host.rig import Parrot, simulated


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("the check sees only the servers of its own cell that have answered")
def test_a_second_tenant_is_refused_beside_a_hosted_api_that_is_away(monkeypatch):
    @simulated()
    async def story(c):
        monkeypatch.setattr(Parrot, "describe", lambda _: asyncio.sleep(0))
        await c.user.add_server("hosted", "nowhere", "http://one", engine="openai")
        await c.user.set_tenant("ops")
        outcomes.extend(await asyncio.gather(c.user.set_tenant("acme"), return_exceptions=True))

    outcomes = []
    story()
    assert isinstance(outcomes[0], stoker.Conflict)


@open_bug("the schema of a datetime says only that it is text")
def test_a_stand_ins_reply_fits_a_datetime():
    wanted = {"type": "json_schema", "json_schema": {"schema": msgspec.json.schema(datetime)}}
    assert sample_json(wanted)[1:5].isdigit()
