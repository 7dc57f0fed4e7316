"""Open bugs of cells, backups and the operator's commands."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from stoker import sim
from stoker.cluster.data.catching_up import catch_up
from stoker.host.storage.records import Head, head_key
from stoker.ledger.interface import LedgerUnavailable, Put, Range
from stoker.ledger.memory import MemoryLedger
from stoker.observe.logs import redact
from stoker.protocol import stored
from stoker.sandbox.execution import _step_of
from tests.cells.test_growing import add, counts, first_cell


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("the same text is also a server's address and a path")
def test_a_web_password_that_reads_as_a_port_and_a_path_is_blanked():
    assert "abcd" not in redact("http://me:1234/abcd@proxy")


@open_bug("the old cell deletes a shard once it has opened in the new one")
def test_a_shard_outlasts_a_forced_start_from_before_it_arrived():
    async def main():
        async with first_cell(shards=1) as c:
            await add(c, 1, 0)
            old_disk = [Put(*item) for item in c.stores[1].items.items()]
            await c.growth.replan({0: 0, 1: 1})
            await counts(c)
            with c.faulty("kill", "node", [it.name for it in c.config.of_cell(1).nodes]):
                c.stores[1].apply([], [Range(b"\0", b"\xff")])
                c.stores[1].apply([], old_disk)
            await asyncio.sleep(30)
            return [cell.shards for cell in (await c.growth.survey()).cells.values()]

    assert {0} in sim.run(main())


@open_bug("a backup cannot show whether its cluster still runs")
def test_a_copy_beside_its_cluster_gives_its_calls_other_keys():
    run = SimpleNamespace(key="s/1", fingerprint=1, instance="box", session="s", tries=0)
    invokes = [SimpleNamespace(target=None, lineage=it) for it in ("", "restored")]
    assert len({_step_of(run, invoke).key for invoke in invokes}) == 2


@open_bug("the cell is then, byte for byte, one that was switched off before the move")
def test_a_cell_whose_every_disk_goes_back_serves_no_shard_that_has_left():
    async def main():
        ours, theirs = MemoryLedger(), MemoryLedger()
        for moves, ledger in enumerate((ours, theirs)):
            ledger.apply([], [Put(head_key(0), stored.encode(Head(1, "", 1, moves=moves)))])
        down = patch.object(theirs, "read", side_effect=LedgerUnavailable("it is down"))
        with down, suppress(TimeoutError):
            await asyncio.wait_for(catch_up(ours, {1: theirs}), 60)
            return "started"

    assert sim.run(main()) != "started"
