"""Bugs of the ledger that are still open."""

from contextlib import suppress
from functools import partial

import pytest

from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.retry import patiently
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
