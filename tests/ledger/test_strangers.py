"""Clients and supervisors never take another cluster's ledger members for their own."""

import asyncio
import shutil
from contextlib import asynccontextmanager
from functools import partial

import pytest

from stoker.config import LedgerConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import LedgerUnavailable, Put
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.vetting import IDENTITY_KEY


@asynccontextmanager
async def client_of(config):
    try:
        yield (ledger := EtcdLedger(config))
    finally:
        await ledger.close()


async def test_a_foreign_member_in_the_file_is_never_used(trio, make_members):
    other = make_members()
    await other.bring_up()
    mixed = LedgerConfig(
        members=[other.config.ledgers[0].members[0], *trio.config.ledgers[0].members[1:]]
    )
    async with client_of(mixed) as ledger:
        with pytest.raises(LedgerUnavailable, match="belongs to another cluster"):
            await ledger.channels[0].look_up(b"data/a", 0, 60)
        await with_retries(partial(ledger.txn, [], [Put(b"data/a", b"1")]), 60)
        assert not (await ledger.health()).members[0].up
    assert (await trio.read(), await other.read()) == ({b"data/a": b"1"}, {})
    strangers = []
    assert (await reports.gather(mixed, None, strangers.append))["ledger-0-0"] is None
    assert strangers == mixed.members[:1]


async def test_a_client_writes_nothing_to_the_ledger_that_replaces_its_own(make_members, until):
    single, verdicts = make_members(1), []
    await single.bring_up()
    await with_retries(partial(single.client.txn, [], [Put(IDENTITY_KEY, b"old")]), 60)
    single.client.insist_on(b"old", lambda _, why: verdicts.append(why))
    await single.write(1)
    single.crash(*single.members)
    single.wipe(*single.members)
    await single.bring_up()

    async def refused_because(cause):
        with pytest.raises(LedgerUnavailable):
            await single.client.txn([], [Put(b"data/late", b"1")])
        return cause in verdicts[-1]

    await until(partial(refused_because, "none of this cluster's data"))
    async with client_of(single.config.ledgers[0]) as restorer:
        while restorer.revision <= single.client.revision:  # So it does not look older.
            await with_retries(partial(restorer.txn, [], [Put(IDENTITY_KEY, b"new")]), 60)
    await until(partial(refused_because, "now belongs to another cluster"))
    with pytest.raises(LedgerUnavailable, match="must restart"):
        await asyncio.wait_for(single.client.fail_if_rewound(), 60)
    assert await single.read() == {}


@pytest.mark.parametrize("stamped", [True, False])
async def test_copied_disks_do_not_start_at_other_addresses(trio, make_members, until, stamped):
    """Their etcd would call the original's members. Release 0.3.0 stamped no address on a disk."""
    await trio.write(5)
    await until(trio.stamped)
    await trio.stop()
    copy = make_members()
    for name in trio.members:
        if not stamped:
            MemberFolder(trio.data / name).amend_stamp(peer_url="")
        shutil.copytree(trio.data / name, copy.data / name)
    await trio.bring_up()
    copy.start(*copy.members)
    for name in copy.members:
        await until(partial(copy.waits, name, "may be a copy of another cluster's"))
    await trio.write(5)
    assert await trio.read() == trio.confirmed
