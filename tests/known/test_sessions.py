"""Bugs of sessions and of the gateway that are still open."""

import pytest

from stoker.gateway import agent, intake
from tests.gateway import test_busy_sessions as gateway


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("an agent cannot shed its history while one of its calls is under way")
def test_a_nearly_full_gateway_session_answers_beside_a_call_that_does_not_end(monkeypatch):
    monkeypatch.setattr(agent, "HISTORY_CALLS", 3)
    monkeypatch.setattr(intake, "STORED_BYTES_MAX", 1)

    async def scenario(c):
        await gateway.hang(c)
        for _ in range(20):
            assert await c.ask(gateway.say("short"), patience_s=60)

    gateway.run(scenario)
