"""A client that asks again too soon stands in line once."""

import asyncio

import pytest

from stoker.errors import Refused
from stoker.protocol import requests as rq
from tests.host.rig import simulated


@simulated(hosts=1)
async def test_the_policy_hears_of_a_session_again_only_when_it_is_due(c, monkeypatch):
    host, asked = c.hosts["host-0"], []

    def admit(self, tenant, root, waited_s, now):
        asked.append(now)
        return 10.0 if len(asked) == 1 else 0.0

    monkeypatch.setattr(type(host._rt.policy), "admit", admit)
    opening = rq.Open("s", "default", "once", b"{}")
    for second in range(10):
        with pytest.raises(Refused) as refusal:
            await host.ask(opening)
        assert refusal.value.retry_after_s == pytest.approx(10 - second, abs=0.5)
        await asyncio.sleep(1)
    assert (await host.ask(opening)).id == "s"
    assert len(asked) == 2
