"""Restores that are repeated, or that do not fit."""

from random import Random

import pytest

from stoker.cluster.data.backup import back_up, restore
from stoker.cluster.data.joining import start_afresh
from stoker.cluster.data.shape import check_shape
from stoker.config import ClusterConfig, LedgerConfig
from stoker.errors import ConfigError
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.membership import EnrolledNode, Membership

CONFIG = ClusterConfig(app="", shards=8)
TWO = ClusterConfig(app="", shards=8, ledgers=[LedgerConfig(cell=n, members=[]) for n in (0, 1)])


async def save(path, size, count=1):
    ledgers, rng = [MemoryLedger() for _ in range(count)], Random(size)
    await check_shape(ledgers, CONFIG.shards)
    data = {b"data/%03d" % n: rng.randbytes(size // 100) for n in range(100)}
    for key, value in data.items():
        ledgers[-1].apply([], [Put(key, value)])
    await back_up(ledgers, CONFIG.shards, path)
    return data


class Killed(Exception):
    pass


@pytest.mark.parametrize("writes", range(1, 6))
async def test_a_restore_that_is_killed_after_any_write_succeeds_when_repeated(tmp_path, writes):
    left = iter(range(writes - 1, -1, -1))

    class Killing(MemoryLedger):
        async def txn(self, *args):
            done = self.apply(*args)
            if next(left, None) == 0:
                raise Killed
            return done

    data = await save(path := tmp_path / "backup", 1000, count=2)
    with pytest.raises(Killed):
        await restore(targets := [Killing(), Killing()], TWO, path)
    await restore(targets, TWO, path)
    await check_shape(targets, CONFIG.shards)
    assert data.items() <= dict(targets[1].items).items()


async def enrol(ledger):
    await Membership(ledger, "first").enrol(EnrolledNode("host", "host", "127.0.0.1:1", "first"))


@pytest.mark.parametrize("use", [enrol, lambda ledger: start_afresh(CONFIG, ledger)])
async def test_a_repeat_is_refused_once_a_node_has_used_the_ledger(tmp_path, use):
    await save(path := tmp_path / "backup", 1000)
    await restore([target := MemoryLedger()], CONFIG, path)
    await use(target)
    with pytest.raises(ConfigError, match="in use"):
        await restore([target], CONFIG, path)


async def test_another_backup_is_not_taken_for_a_repeat(tmp_path):
    await save(tmp_path / "one", 1000)
    await save(tmp_path / "other", 2000)
    await restore([target := MemoryLedger()], CONFIG, tmp_path / "one")
    with pytest.raises(ConfigError, match="in use"):
        await restore([target], CONFIG, tmp_path / "other")


async def test_a_backup_that_is_over_the_quota_is_refused_before_any_write(tmp_path):
    await save(path := tmp_path / "backup", 2 << 20, count=2)
    targets = [MemoryLedger(quota_bytes=1 << 20) for _ in range(2)]
    with pytest.raises(ConfigError, match=r"ledgers\[1\], whose `quota_bytes`"):
        await restore(targets, TWO, path)
    assert not any(target.items for target in targets)
