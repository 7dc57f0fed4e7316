"""Bugs of restores that are still open."""

from random import Random

import pytest

from stoker import sim
from stoker.cluster.data.backup import back_up, restore
from stoker.cluster.data.shape import check_shape
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.ledger.interface import LedgerUnavailable, Put
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.vetting import IDENTITY_KEY

CONFIG = ClusterConfig(app="", shards=8)


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def save(path, size):
    ledger, rng = MemoryLedger(), Random(1)
    await check_shape([ledger], CONFIG.shards)
    for n in range(100):
        ledger.apply([], [Put(b"data/%03d" % n, rng.randbytes(size // 100))])
    await back_up([ledger], CONFIG.shards, path)


async def error_of_restore(ledger, path):
    try:
        await restore([ledger], CONFIG, path)
    except (ConfigError, LedgerUnavailable) as error:
        return str(error)
    return ""


@known("a ledger that has only been restored looks like one that nodes have used")
async def test_a_restore_that_is_killed_after_its_last_write_is_not_taken_for_a_cluster(tmp_path):
    class Killed(Exception):
        pass

    class Killing(MemoryLedger):
        async def txn(self, *args):
            unfinished = IDENTITY_KEY not in self.items
            done = self.apply(*args)
            if unfinished and IDENTITY_KEY in self.items:
                raise Killed
            return done

    await save(path := tmp_path / "backup", 1000)
    with pytest.raises(Killed):
        await restore([target := Killing()], CONFIG, path)
    assert "in use" not in await error_of_restore(target, path)


@known("nothing compares a backup with the quota, so the restore ends in etcd's own error")
def test_a_backup_that_is_over_the_quota_is_restored_or_refused_for_that(tmp_path):
    class Limited(MemoryLedger):
        async def txn(self, *args):
            if sum(map(len, self.items.values())) > self.quota_bytes * 5 // 4:
                raise LedgerUnavailable("etcdserver: mvcc: database space exceeded")
            return self.apply(*args)

    async def play():
        await save(path := tmp_path / "backup", 8 << 20)
        return await error_of_restore(Limited(quota_bytes=4 << 20), path)

    error = sim.run(play())
    assert not error or "quota_bytes" in error
