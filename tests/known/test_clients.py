"""Open bugs of the client."""

from contextlib import suppress

import pytest

from stoker.client import AsyncClient
from stoker.errors import Refused, StokerError
from stoker.protocol import requests as rq
from tests.api.rig import Meddling, running


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a host does not remember a refusal, so a copy that a proxy made can pass later",
)
async def test_a_refused_open_stays_refused_when_a_proxy_has_kept_a_copy():
    async def keep_a_copy(request, ask):
        if isinstance(request, rq.Open):
            kept.append(request)
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr("stoker.host.serving.door.Door.admit", refuse)
                return await ask(request)
        return await ask(request)

    def refuse(*_):
        raise Refused("full")

    kept = []
    async with running() as rig, AsyncClient(Meddling(rig.host, keep_a_copy)) as client:
        with pytest.raises(Refused):
            await client.open("same", id="s", wait=False)
        with suppress(StokerError):
            await rig.host.ask(kept[0])
        assert not await client.list()
