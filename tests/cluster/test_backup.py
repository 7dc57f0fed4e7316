from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from stoker.blobs.names import name_blob
from stoker.cluster.data import backup
from stoker.cluster.data.backup import back_up, load, restore
from stoker.cluster.data.served_with import SERVED_WITH_KEY, record_served_with
from stoker.cluster.data.shape import check_shape
from stoker.config import ClusterConfig, LedgerConfig
from stoker.errors import ConfigError
from stoker.host.storage.records import Piece, head_key, log_key
from stoker.ledger.channel import EtcdError
from stoker.ledger.checksums import seal
from stoker.ledger.interface import TXN_BYTES_MAX, Put
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import LINEAGE, VERSION, EnrolledNode, Membership
from stoker.protocol import stored
from stoker.system.durable import durable_file

EIGHT = ClusterConfig(app="", shards=8, ledgers=[LedgerConfig(cell=n, members=[]) for n in (0, 1)])


def fresh():
    return [MemoryLedger(), MemoryLedger()]


def data_of(ledgers):
    """All but the records that a restore writes by itself."""
    own = (IDENTITY_KEY, SERVED_WITH_KEY, LINEAGE, VERSION)
    return [{k: v for k, v in ledger.items.items() if k not in own} for ledger in ledgers]


@pytest.fixture
async def saved(tmp_path):
    ledgers, rng = fresh(), Random(1)
    await check_shape(ledgers, 8)
    for n in range(500):
        size = TXN_BYTES_MAX - 5 if n < 4 else 20
        ledgers[n % 2].apply([], [Put(b"%c/%03d" % (b"adz"[n % 3], n), rng.randbytes(size))])
    assert await back_up(ledgers, 8, tmp_path / "backup") == 500
    return [ledger.items for ledger in ledgers], tmp_path / "backup"


async def test_a_restore_gives_the_same_keys_and_never_overwrites(saved):
    items, path = saved
    await restore(target := fresh(), EIGHT, path)
    assert data_of(target) == items
    await Membership(target[0], "a").enrol(EnrolledNode("host", "host", "127.0.0.1:1", "a"))
    with pytest.raises(ConfigError, match="never overwrites"):
        await restore(target, EIGHT, path)
    with pytest.raises(ConfigError, match="the backup has 8 shards in the cells"):
        await restore(fresh(), ClusterConfig(app="", shards=16), path)


async def test_nodes_refuse_half_a_restore_until_it_is_run_again(saved):
    class Failing(MemoryLedger):
        async def txn(self, *args):
            if self.revision == 6:
                self.apply([], [Put(b"left-over", b"")])
                raise KeyboardInterrupt
            return self.apply(*args)

    items, path = saved
    target = [MemoryLedger(), Failing()]
    with pytest.raises(KeyboardInterrupt):
        await restore(target, EIGHT, path)
    with pytest.raises(ConfigError, match="has not finished"):
        await check_shape(target, 8)
    await restore(target, EIGHT, path)
    assert data_of(target) == items


async def test_any_write_of_a_restore_may_land_again_at_any_later_time(saved):
    class Echoing(MemoryLedger):
        def __init__(self):
            super().__init__()
            self.sent = []

        async def txn(self, *args):
            done = self.apply(*args)
            self.sent.append(args)
            for earlier in reversed(self.sent):
                self.apply(*earlier)
            return done

    items, path = saved
    await restore(target := [Echoing(), Echoing()], EIGHT, path)
    assert data_of(target) == items


async def test_a_second_backup_to_one_name_is_refused_and_harms_nothing(saved):
    _, path = saved
    good = path.read_bytes()
    await restore(source := fresh(), EIGHT, path)
    with durable_file(path) as slow:
        slow.write(good[:1000])
        slow.flush()
        with pytest.raises(ConfigError, match="another process is writing it"):
            await back_up(source, 8, path)
        assert path.read_bytes() == good
        slow.write(good[1000:])
    assert path.read_bytes() == good


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: data[: len(data) // 2],
        lambda data: data[:-200],
        lambda data: data[:-4],
        lambda data: data[:-1],
        lambda data: data * 2,
        lambda data: data[:5000] + bytes([data[5000] ^ 1]) + data[5001:],
        lambda data: b"",
    ],
)
async def test_a_damaged_file_is_refused_before_anything_is_written(saved, damage):
    _, path = saved
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(ConfigError, match=r"damaged|not a Stoker backup"):
        await restore(target := fresh(), EIGHT, path)
    assert not any(ledger.items for ledger in target)


async def test_the_shards_and_the_ledgers_cannot_change():
    first, second = fresh()
    await check_shape([first, second], 8)
    await check_shape([first, second], 8)
    for ledgers, shards in (([first, second], 16), ([second, first], 8), ([first], 8)):
        with pytest.raises(
            ConfigError, match=r"was created (as cell . with shards = 8|with 2 cells)"
        ):
            await check_shape(ledgers, shards)


async def test_a_backup_by_an_earlier_release_of_a_ledger_with_checksums_restores(tmp_path):
    """That release knows of no checksums, so it saves each with its value."""
    ledgers, value = fresh(), stored.encode("kept")
    await check_shape(ledgers, 8)
    ledgers[1].apply([], [Put(b"a", seal(b"a", value)), Put(b"b", value)])
    await back_up(ledgers, 8, tmp_path / "backup")
    await restore(restored := fresh(), EIGHT, tmp_path / "backup")
    assert (restored[1].items[b"a"], restored[1].items[b"b"]) == (value, value)
    ledgers[1].apply([], [Put(b"a", seal(b"a", value) + b"damage")])
    await back_up(ledgers, 8, tmp_path / "backup")
    with pytest.raises(ConfigError, match="does not match its checksum"):
        await restore(fresh(), EIGHT, tmp_path / "backup")


async def with_blobs():
    """Two ledgers whose logs name a blob for each shard, and that each hold one of garbage."""
    await check_shape(ledgers := fresh(), 8)
    named = {}
    for shard in range(8):
        name = name_blob(shard, "named", data := Random(shard).randbytes(3000))
        named[name] = data
        await ledgers[shard % 2].blobs.put({name: data, name_blob(shard, "garbage", b""): b""})
        piece = stored.encode(Piece(True, True, b"", (name,)))
        ledgers[shard % 2].apply([], [Put(log_key(shard, 1), piece)])
    await record_served_with(ledgers[0], EIGHT, True)
    return ledgers, named


async def test_a_backup_holds_the_blobs_that_it_names_though_they_are_deleted_meanwhile(tmp_path):
    (first, second), named = await with_blobs()
    read = second.read

    async def collect_and_read(ranges):
        if not ranges[0].start.startswith(b"cluster/"):  # The first ledger's keys are saved by now.
            await first.blobs.delete([*first.blobs.items])
        return await read(ranges)

    second.read = collect_and_read
    await back_up([first, second], 8, path := tmp_path / "backup")
    await restore(target := fresh(), EIGHT, path)
    assert [each.blobs.items for each in target] == [dict([*named.items()][n::2]) for n in (0, 1)]
    assert await load(path)[1].blobs.get([*named]) == [*named.values()]


async def test_a_damaged_blob_or_a_small_disk_is_refused_before_anything_is_restored(tmp_path):
    await back_up((await with_blobs())[0], 8, path := tmp_path / "backup")
    target, good = fresh(), path.read_bytes()
    target[1].blobs.quota_bytes = 10_000
    for data, cause in (
        (good, "room for 10,000"),
        (good[:-1] + b"?", "damaged"),
        (good[:-1], "cut"),
    ):
        path.write_bytes(data)
        with pytest.raises(ConfigError, match=cause):
            await restore(target, EIGHT, path)
        assert not any(each.items or each.blobs.items for each in target)


async def test_a_lost_blob_costs_neither_the_other_sessions_backup_nor_the_earlier_one(tmp_path):
    ledgers, named = await with_blobs()
    await back_up(ledgers, 8, path := tmp_path / "backup")
    del ledgers[0].blobs.items[lost := min(named)]
    with pytest.raises(ConfigError, match=f"{lost}.*backup.incomplete"):
        await back_up(ledgers, 8, path)
    assert load(path)[1].blobs.items == named
    assert set(load(tmp_path / "backup.incomplete")[1].blobs.items) == named.keys() - {lost}


@pytest.mark.parametrize("compacted_try", range(4))
async def test_the_rest_is_saved_whichever_try_is_compacted(tmp_path, monkeypatch, compacted_try):
    ledgers, named = await with_blobs()
    del ledgers[0].blobs.items[min(named)]
    tries, pages = count(), backup._pages

    def compacted_once(*args):
        if next(tries) == compacted_try:
            raise EtcdError("member", "etcdserver: mvcc: required revision has been compacted")
        return pages(*args)

    monkeypatch.setattr(backup, "_pages", compacted_once)
    with pytest.raises(ConfigError, match=r"backup\.incomplete"):
        await back_up(ledgers, 8, tmp_path / "backup")
    assert len(load(tmp_path / "backup.incomplete")[1].blobs.items) == len(named) - 1


async def test_a_damaged_head_is_named_by_a_restore_into_more_shards(tmp_path):
    await check_shape(ledgers := fresh(), 8)
    ledgers[0].apply([], [Put(head_key(2), b"damaged")])
    await back_up(ledgers, 8, path := tmp_path / "backup")
    with pytest.raises(ConfigError, match=r"shard 2 .* only with `shards = 8`"):
        await restore(fresh(), replace(EIGHT, shards=16), path)
