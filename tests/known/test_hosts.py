"""Limits and pauses of hosts that are still not as promised."""

import contextlib
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import stoker
from tests.host.rig import simulated, turn

TRUSTING_HOST = """
import asyncio, pytest
from tests.execution.test_workers import SPEC, agents, running, trust_all

async def main():
    async with running(agents.app, SPEC) as core:
        trust_all(core, pytest.MonkeyPatch())
        await core.settled(core.start("poison", how="crash"))

asyncio.run(main())
"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a restart sheds no events")
@simulated()
async def test_a_session_that_restarts_can_live_for_ever(c):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("stoker.host.core.proposals.SESSION_BYTES_MAX", 5000)
        session = await c.user.open("talker", {"shed": True})
        with contextlib.suppress(stoker.SessionFailed):
            for number in range(100):
                await turn(session, str(number))
        assert (await session.status()).state != "failed"


@known("a trusted agent runs in its host's process")
def test_a_trusted_agent_cannot_end_its_host():
    command = [sys.executable, "-c", TRUSTING_HOST]
    assert subprocess.run(command, cwd=Path(__file__).parents[2]).returncode != -signal.SIGSEGV
