"""The clients of one event loop do not bury a struggling host in probes."""

import asyncio
import gc
import weakref
from unittest.mock import Mock

from stoker import sim
from stoker.client.hosts import SILENT_TICKS, TICK_S, KnownHost
from stoker.client.links import HttpLink


def test_many_clients_probe_a_silent_host_once_at_a_time_and_all_learn_of_its_return():
    async def play():
        is_back, link, probes = asyncio.Event(), Mock(HttpLink), []

        async def probe():
            probes.append(None)
            await is_back.wait()
            return await asyncio.sleep(0.01, True)

        async def tick(count):
            for _ in range(count):
                await asyncio.sleep(TICK_S)
                for host in hosts:
                    host.tick(SILENT_TICKS)

        link.name, link.probe = "https://host", probe
        hosts = [KnownHost(link).share_signs() for _ in range(200)]
        for host in hosts:
            host.usable = False
        await tick(10 * SILENT_TICKS)
        assert len(probes) <= 22 and not any(host.usable for host in hosts)
        is_back.set()
        await tick(3)
        assert all(host.usable for host in hosts)

    sim.run(play())


def test_a_loop_that_has_probed_a_host_is_freed_once_it_ends():
    async def play():
        (link := Mock(HttpLink)).name = "https://host"
        link.probe = lambda: asyncio.sleep(0, True)
        host = KnownHost(link).share_signs()
        host.usable = False
        host.tick(SILENT_TICKS)
        await host.probe
        return weakref.ref(asyncio.get_running_loop())

    loop = asyncio.run(play())
    gc.collect()
    assert loop() is None
