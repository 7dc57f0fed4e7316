"""Open bugs of cells, backups and the operator's commands."""

import asyncio
from functools import partial

import pytest

from stoker import sim
from stoker.cluster.data import backup
from stoker.cluster.data.joining import start_afresh
from stoker.config import ClusterConfig
from stoker.ledger.interface import Put, Range
from stoker.ledger.memory import MemoryLedger
from stoker.membership import Membership
from stoker.observe.logs import redact
from stoker.protocol import stored
from stoker.settings import Tenants
from tests.cells.test_growing import add, counts, first_cell


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("the same text is also a server's address and a path")
def test_a_web_password_that_reads_as_a_port_and_a_path_is_blanked():
    assert "abcd" not in redact("http://me:1234/abcd@proxy")


@open_bug("with no host's folder, the only record of the revocation was in the lost ledger")
async def test_a_restore_leaves_a_later_revocation_in_force(tmp_path):
    config, old, new = ClusterConfig(app="", shards=1), MemoryLedger(), MemoryLedger()
    await start_afresh(config, old)
    change = partial(Membership(old, "test").settings.change, "tenant/acme/token_sha256")
    await change(stored.encode("a" * 64))
    await backup.back_up([old], 1, tmp_path / "saved")
    await change(stored.encode(""))
    await backup.restore([new], config, tmp_path / "saved")
    await (membership := Membership(new, "")).refresh()
    (tenants := Tenants({})).follow(membership.settings)
    assert not tenants.by_digest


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
