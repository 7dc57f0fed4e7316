"""Nodes hear of changes to the membership from the hosts, and drained ones leave it."""

import asyncio
from collections import Counter

from stoker.membership import VERSION
from stoker.sim.ledger import LedgerClient
from tests.host.rig import reach, simulated


def membership_of(c, name):
    return c.running[name].node._membership


@simulated()
async def test_a_node_polls_the_ledger_only_while_no_host_tells_it_the_version(c, monkeypatch):
    polls, read = Counter(), LedgerClient.read

    def counted(self, ranges):
        polls[self._name] += ranges[0].start == VERSION
        return read(self, ranges)

    monkeypatch.setattr(LedgerClient, "read", counted)
    await asyncio.sleep(10)
    assert set(+polls) == {"global-0"}
    await c.user.drain("box-0")
    await reach(lambda: membership_of(c, "instances-0").draining, within_s=0.1)
    with c.network.cut(list(c.hosts), ["instances-0"]):
        await c.user.drain("box-0", undo=True)
        await reach(lambda: not membership_of(c, "instances-0").draining, within_s=2.1)


@simulated()
async def test_a_drained_node_that_stays_silent_is_removed_and_comes_back_drained(c, monkeypatch):
    monkeypatch.setattr("stoker.host.cluster.presence.RETIRE_AFTER_S", 20)
    membership, names = membership_of(c, "host-0"), {"host-1", "instances-0", "instances-1"}
    for name in sorted(names):
        await c.user.drain(name)
    await asyncio.sleep(1)
    version = membership.version
    await asyncio.sleep(30)
    assert membership.version == version, "they still run"
    for name in sorted(names):
        c.kill(name)
    await asyncio.sleep(50)
    assert names & membership.members.keys() == {"instances-1"}, "the last of its pools stays"
    await c.user.drain("host-1", undo=True)
    c.start("instances-0")
    await reach(lambda: "instances-0" in membership.members)
    assert membership.draining == {"instances-0", "instances-1"}
