"""A slow ledger holds some hosts' heartbeats up for longer than others'. That deposes nobody."""

import asyncio
from unittest.mock import patch

from stoker.host.cluster.heartbeat import Heartbeat
from stoker.ledger.interface import LedgerUnavailable
from stoker.protocol import stored
from tests.host.rig import reach, simulated
from tests.host.test_standbys import ids_on, open_crews
from tests.host.test_stopping import took_s


def timing_out(c, name):
    """As until its client has stretched its deadline."""

    async def txn(*_):
        await asyncio.sleep(0.3)
        raise LedgerUnavailable("timed out")

    return patch.object(c.running[name].ctx.ledger, "txn", txn)


@simulated(hosts=3, shards=6)
async def test_a_host_that_answers_keeps_its_shards_while_the_ledger_is_slow_for_all(c):
    c.weather.commit_s = 0.16
    await asyncio.sleep(2)
    with timing_out(c, "host-0"):
        await asyncio.sleep(5)
    await asyncio.sleep(2)
    assert not c.counters()["takeovers"]
    with timing_out(c, "host-0"):
        assert await took_s(reach(lambda: c.counters()["takeovers"])) < 15


@simulated(hosts=3, shards=6)
async def test_one_that_is_silent_is_not_waited_for(c):
    c.weather.commit_s = 0.16
    await asyncio.sleep(2)
    c.pause("host-0")
    assert await took_s(reach(lambda: c.counters()["takeovers"])) < 3


@simulated(hosts=3, shards=6)
async def test_nor_is_one_that_alone_has_lost_the_ledger(c):
    with timing_out(c, "host-0"):
        assert await took_s(reach(lambda: c.counters()["takeovers"])) < 1.5


@simulated(slots=200)
async def test_a_standby_whose_own_network_stalls_does_not_blame_the_owner(c):
    """The ledger's answer arrives just before the owner's words that were held up with it."""
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(10)
    monitor, ledger = c.hosts["host-1"]._peers.monitor, c.running["host-1"].ctx.ledger
    txn, stalled = ledger.txn, asyncio.Event()

    async def held_up(*args):
        reply = await txn(*args)
        if len(args[1]) == 1 and args[1][0][0].startswith(b"beat/") and not stalled.is_set():
            monitor.watches["host-0"].heartbeat = stored.decode(reply.reads[0][0][1], Heartbeat)
            monitor.watches["host-0"].silent_s = 0.2  # The two hosts' beats are not in step.
            with c.network.cut(["host-0"], ["host-1"]):
                await asyncio.sleep(0.9)
            stalled.set()
        return reply

    with patch.object(ledger, "txn", held_up):
        await stalled.wait()
    await asyncio.sleep(2)
    assert not c.counters()["takeovers"]
