"""Bugs of the ledger that are still open."""

import asyncio
from contextlib import closing, suppress
from functools import partial

import pytest

from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.retry import patiently
from stoker.ledger.supervisor import sockets
from tests.ledger import conftest as ledger_fixtures

make_members, trio = ledger_fixtures.make_members, ledger_fixtures.trio


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="nobody saw the member stop, so its disk cannot be told from an old one",
)
async def test_two_of_three_carry_on_after_one_of_them_loses_power(trio, until):
    _, crashed, away = trio.members
    trio.crash(away)
    await trio.write(5)
    trio.crash(crashed)
    await assert_commits_after_starting(trio, until, crashed)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a stop has one set of witnesses, the first members in the file, and that one is down",
)
async def test_a_stopped_member_resumes_beside_either_of_the_others(trio, until):
    stopped, witness, _ = trio.members
    await trio.stop(stopped)
    trio.crash(witness)
    await assert_commits_after_starting(trio, until, stopped)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the lead is handed over only for a slow disk"
)
async def test_a_leader_whose_connections_keep_breaking_gives_up_the_lead(trio, until):
    leader = await until(trio.ledger_leader)
    for _ in range(20):
        with suppress(OSError), closing(sockets.Sockets(trio.pids(leader)[1])) as connections:
            connections._visit(0, sockets._hang_up)
        await asyncio.sleep(0.25)
    said = (trio.data / f"logs/{leader}.log").read_text().splitlines()
    assert any("handing the lead" in line and "disk" not in line for line in said)


async def assert_commits_after_starting(trio, until, name):
    trio.start(name)

    async def decided():
        report = (await trio.reports())[name]
        return report and (report.running or report.waiting)

    await until(decided)
    done = None
    with suppress(LedgerUnavailable):
        done = await patiently(partial(trio.client.txn, [], []), 3)
    assert done
