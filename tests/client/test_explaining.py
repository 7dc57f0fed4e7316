"""A client that keeps trying says what the host told it."""

import pytest

from stoker.client import AsyncClient
from stoker.client.errors import Unreachable
from stoker.errors import Refused, Unavailable
from stoker.protocol.requests import Open
from tests.api.rig import Meddling, running

FULL = "the tenant has filled its share of the ledger"


@pytest.fixture
async def rig():
    async with running() as rig:
        yield rig


@pytest.mark.parametrize("error", [Refused(FULL, 0.01), Unavailable(FULL)])
async def test_a_long_wait_is_logged_once_in_the_hosts_words(rig, monkeypatch, caplog, error):
    async def refuse_at_first(request, ask):
        if isinstance(request, Open) and len(host.seen) < 6:
            raise error
        return await ask(request)

    monkeypatch.setattr("stoker.client.failover.EXPLAIN_AFTER_S", 0)
    host = Meddling(rig.host, refuse_at_first)
    async with AsyncClient(await rig.front(host)) as client:
        assert await (await client.open("same", {"value": 1})).result() == 1
    assert caplog.text.count(FULL) == 1


async def test_a_hosts_reason_outlives_a_later_silence(rig):
    async def refuse_then_vanish(request, ask):
        raise Unavailable(FULL) if len(host.seen) == 1 else Unreachable("it did not answer")

    host = Meddling(rig.host, refuse_then_vanish)
    async with AsyncClient(host, timeout_s=0.2) as client:
        with pytest.raises(Unavailable, match=FULL):
            await client.session("s").send(1)
