"""The one number by which a ledger's sessions age."""

import asyncio

import pytest

from stoker import sim
from stoker.host.storage.uptime import Uptime
from stoker.ledger.memory import MemoryLedger


@pytest.mark.parametrize(
    ("wall_rates", "serving", "expected_s"),
    [([1], True, 100), ([1, 1, 1], True, 100), ([1000], True, 100), ([0.5], True, 50),
     ([-1], True, 0), ([1], False, 0)],
)  # fmt: skip
def test_it_counts_once_what_both_clocks_of_a_serving_host_have_seen(
    wall_rates, serving, expected_s
):
    async def main():
        ledger, now, running = MemoryLedger(), asyncio.get_running_loop().time, []
        hosts = [Uptime(ledger, lambda rate=rate: rate * now()) for rate in wall_rates]
        for host in hosts:
            running.append(asyncio.create_task(host.run(lambda: serving)))
            await asyncio.sleep(0.3)
        dated_s = hosts[-1].at_most_s()
        await asyncio.sleep(100)
        assert all(host.at_least_s - dated_s <= 100 for host in hosts)
        return hosts[0].at_least_s

    assert sim.run(main()) == pytest.approx(expected_s, abs=1)
