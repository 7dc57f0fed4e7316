"""How shards move between hosts that work."""

import asyncio

from stoker.config import LedgerConfig
from stoker.host.shards.manager import ShardManager
from stoker.protocol.sharding import shard_of
from tests.host.rig import reach, simulated

REPLAY_S = 5


@simulated(shards=12, hosts=4, policy="blind")
async def test_a_returning_host_replays_one_shard_at_a_time(c, monkeypatch):
    ids = {shard_of(id, 12): id for id in map(str, range(200))}.values()
    sessions = [await c.user.open("once", {"label": id, "seconds": 100}, id=id) for id in ids]
    name = next(iter(c.hosts))
    c.kill(name)
    await reach(lambda: [host.stats().shards for host in c.hosts.values()] == [4, 4, 4])
    await asyncio.sleep(REPLAY_S)
    replaying, at_once, recover = set(), [], ShardManager._recover

    async def slowly(self):
        replaying.add(self)
        at_once.append(len(replaying))
        await asyncio.sleep(REPLAY_S)
        await recover(self)
        replaying.remove(self)

    monkeypatch.setattr(ShardManager, "_recover", slowly)
    c.start(name)
    await reach(lambda: [host.stats().shards for host in c.hosts.values()] == [3, 3, 3, 3])
    assert at_once == [1, 1, 1]
    assert [await s.result() for s in sessions] == [f"{id}@1" for id in ids]


@simulated(shards=8, hosts=4, ledgers=[LedgerConfig(members=[])] * 2)
async def test_a_dead_hosts_shards_move_at_once_on_every_ledger(c, monkeypatch):
    await reach(lambda: [host.stats().shards for host in c.hosts.values()] == [2, 2, 2, 2])
    await asyncio.sleep(3)
    calls, call = [], c.ledgers[1].call
    monkeypatch.setattr(c.ledgers[1], "call", lambda *a, **k: calls.append(a[0]) or call(*a, **k))
    await asyncio.sleep(10)
    for name in c.hosts:  # Five beats a second, and now and then the shards' use of space.
        assert 45 <= calls.count(name) <= 60
    c.kill("host-1")
    await reach(lambda: sum(host.stats().shards for host in c.hosts.values()) == 8, within_s=1.6)
    await reach(lambda: all(host.ready for host in c.hosts.values()), within_s=0.3)
