"""Bugs of the ledger that are still open."""

import asyncio
from contextlib import suppress
from functools import partial

import pytest

from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import LedgerUnavailable, Range
from stoker.ledger.retry import patiently
from tests.ledger import conftest as ledger_fixtures
from tests.ledger import test_strays

make_members, trio = ledger_fixtures.make_members, ledger_fixtures.trio
stray = test_strays.stray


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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a new client has no revision to compare with, and the member's check has not ended",
)
async def test_a_new_client_reads_nothing_stale_from_a_damaged_follower(trio, stray, monkeypatch):
    """The follower's supervisor is paused, so its word that the member is checked is assumed."""
    monkeypatch.setattr(EtcdLedger, "_objection", lambda *_: asyncio.sleep(0, ""))
    reader = EtcdLedger(trio.config.ledgers[0])
    reader._steering.member = trio.members.index(stray)
    monkeypatch.setattr(reader._steering, "deadline_s", lambda size: 60)
    monkeypatch.setattr(reader, "_follow_leader", lambda term: asyncio.sleep(0))
    (found,) = await reader.read([Range.prefix(b"data/guarded/")])
    await reader.close()
    assert len(found) == 50
