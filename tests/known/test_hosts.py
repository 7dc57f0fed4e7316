"""Limits and pauses of hosts that are still not as promised."""

import asyncio
import contextlib
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import stoker
from stoker.protocol.requests import Send
from stoker.sim.ledger import LEDGER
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


@known("a request waits out its commit although its host has lost the ledger")
@simulated()
async def test_a_host_that_is_cut_off_holds_a_message_for_at_most_3_s(c):
    sessions = [await c.user.open("mirror") for _ in range(8)]
    clock, rest = asyncio.get_running_loop().time, [LEDGER, *(set(c.running) - {"host-0"})]
    with c.network.cut(["host-0"], rest), c.network.cut(rest, ["host-0"]):
        began_s = clock()
        sends = (c.hosts["host-0"].ask(Send(each.id, None, "m", b"1")) for each in sessions)
        await asyncio.gather(*sends, return_exceptions=True)
    assert clock() - began_s < 3.5


@known("a trusted agent runs in its host's process")
def test_a_trusted_agent_cannot_end_its_host():
    command = [sys.executable, "-c", TRUSTING_HOST]
    assert subprocess.run(command, cwd=Path(__file__).parents[2]).returncode != -signal.SIGSEGV


@known("the lease, the silence and the revocation are waited out one after another")
@simulated()
async def test_a_sandbox_without_the_ledger_holds_a_method_for_at_most_7_s(c):
    sessions = [await c.user.open("counter") for _ in range(8)]
    clock = asyncio.get_running_loop().time
    with c.network.cut(["instances-0"], [LEDGER]):
        began_s = clock()
        await asyncio.gather(*(turn(session, 1) for session in sessions))
    assert clock() - began_s < 7.5
