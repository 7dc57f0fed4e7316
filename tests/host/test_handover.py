"""A host lets go of a shard's sessions a few at a time."""

import asyncio
from collections import Counter

from stoker.host.core.sessions import SessionHandler
from stoker.host.shards.owned import UNLOAD_SESSIONS
from tests.host.rig import reach, simulated


@simulated(shards=1, policy="blind")
async def test_a_deposed_host_unloads_its_sessions_in_slices(c, monkeypatch):
    sessions = [await c.user.open("once", {"label": f"s{n}", "seconds": 600}) for n in range(40)]
    assert not any(name.startswith("ended") for name in c.runs), "all must still be working"
    unloaded, unload = Counter(), SessionHandler.forget

    def counting(self, session):
        unloaded[asyncio.get_running_loop().time()] += not session.shard.owned
        unload(self, session)

    monkeypatch.setattr(SessionHandler, "forget", counting)
    for name in c.hosts:
        await c.fault("pause", "host", [name], 5)
    await reach(lambda: unloaded.total() >= len(sessions))
    assert max(unloaded.values()) == UNLOAD_SESSIONS
    assert [await s.result() for s in sessions] == [f"s{n}@1" for n in range(40)]
    assert {count for name, count in c.runs.items() if name.startswith("began")} == {1}


@simulated(shards=1, policy="blind")
async def test_the_steps_of_lingering_sessions_are_not_sent_again(c, monkeypatch):
    """Their host no longer asks about their shard, so no node claims them."""
    monkeypatch.setattr("stoker.host.shards.owned.UNLOAD_GAP_S", 10.0)
    sessions = [await c.user.open("once", {"label": f"s{n}", "seconds": 60}) for n in range(8)]
    await c.user.drain(next(name for name, host in c.hosts.items() if host.stats().shards))
    assert [await s.result() for s in sessions] == [f"s{n}@1" for n in range(8)]
    assert c.counters()["shards_given"] and not c.counters()["resent"]
