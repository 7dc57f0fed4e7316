import asyncio
from random import Random

import pytest

from stoker import sim
from stoker.ledger.interface import Guard, LedgerUnavailable, Put, Range
from stoker.protocol.steps import Sync
from stoker.sim.ledger import LedgerClient, SimLedger
from stoker.sim.loop import Process, running_loop
from stoker.sim.network import SimEndpoint, SimNetwork


def spawn(process, coroutine):
    return running_loop().create_task(coroutine, context=process.context.copy())


def test_waiting_costs_nothing_and_timeouts_work():
    async def main():
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(86_400), asyncio.TaskGroup() as tasks:
                tasks.create_task(asyncio.sleep(1e9))
        return running_loop().time()

    assert sim.run(main()) == 86_400


@pytest.mark.parametrize("seed", range(5))
def test_timers_ring_on_time_and_ties_keep_their_order(seed):
    rng, set_for, rung = Random(seed), {}, []

    def set_some(count):
        loop = running_loop()
        for _ in range(count):
            delay_s = rng.choice([0, 1 / 16, 1, rng.random() / 100, 50 * rng.random()])
            timer = loop.call_later(delay_s, ring, number := len(set_for))
            set_for[number] = timer
            if rng.random() < 0.2:
                rng.choice(list(set_for.values())[-3:]).cancel()

    def ring(number):
        rung.append((running_loop().time(), number))
        assert not set_for[number].cancelled()
        set_some(2 * (len(set_for) < 2000))

    async def main():
        set_some(20)
        await asyncio.sleep(1e6)

    sim.run(main())
    assert len(rung) > 1000 and rung == sorted(rung)
    assert all(set_for[number].when() == at_s for at_s, number in rung)
    live = {number for number, timer in set_for.items() if not timer.cancelled()}
    assert live <= {number for _, number in rung}


def test_a_loop_that_spins_at_one_instant_is_an_error(monkeypatch):
    monkeypatch.setattr("stoker.sim.loop._CALLBACKS_AT_ONCE_MAX", 1000)

    async def main():
        while True:  # noqa: ASYNC110
            await asyncio.sleep(0)

    with pytest.raises(sim.SimulationError, match="time has stopped"):
        sim.run(main())


def test_a_deadlock_is_an_error():
    async def main():
        await asyncio.Event().wait()

    with pytest.raises(sim.SimulationError, match="no timer"):
        sim.run(main())


def test_an_exception_in_a_callback_ends_the_run():
    async def main():
        running_loop().call_later(1, lambda: 1 / 0)
        await asyncio.sleep(2)

    with pytest.raises(ZeroDivisionError):
        sim.run(main())


def test_a_pause_stops_a_process_and_its_children_but_not_the_clock():
    ticks = []

    async def tick():
        while True:
            await asyncio.sleep(1)
            ticks.append((sim.current_node(), running_loop().time()))

    async def parent():
        await asyncio.create_task(tick())

    async def main():
        process = Process("p")
        spawn(process, parent())
        await asyncio.sleep(1.5)
        running_loop().pause(process)
        await asyncio.sleep(10)
        running_loop().resume(process)
        await asyncio.sleep(1.25)

    sim.run(main())
    assert ticks == [("p", 1), ("p", 11.5), ("p", 12.5)]


def test_nothing_escapes_a_killed_process():
    escaped = []

    async def escape():
        escaped.append("task")

    async def main():
        network = SimNetwork(sim.Weather(), Random(0))
        ledger, process = SimLedger(network, Random(0)), Process("p")
        await SimEndpoint(network, "q", "q", Process("q")).listen(lambda *m: escaped.append(m))

        async def victim():
            running_loop().call_later(2, escaped.append, "timer")
            try:
                await asyncio.sleep(100)
            finally:
                SimEndpoint(network, "p", "p", process).send("q", Sync(1, {}))
                process.cleanup = asyncio.create_task(escape())
                await LedgerClient(ledger, "p", process).txn([], [Put(b"k", b"v")])

        task = spawn(process, victim())
        await asyncio.sleep(1)
        running_loop().kill(process)
        await asyncio.sleep(200)
        assert task.cancelled() and not ledger.store.items

    sim.run(main())
    assert escaped == []


def rounds_received(weather, seed=0):
    received = []

    async def main():
        network = SimNetwork(weather, Random(seed))
        sender = SimEndpoint(network, "a", "a", Process("a"))
        receiver = SimEndpoint(network, "b", "b", Process("b"))
        await receiver.listen(lambda _, message: received.append(message.round))
        for n in range(200):
            sender.send("b", Sync(n, {}))
            await asyncio.sleep(n % 2 * 0.00005)
        await asyncio.sleep(10)

    sim.run(main())
    return received


def test_fair_weather_keeps_the_order():
    assert rounds_received(sim.Weather()) == list(range(200))


def test_foul_weather_loses_repeats_and_reorders_the_same_way_for_a_seed():
    weather = sim.Weather(loss=0.1, duplication=0.1, reordering=0.1, copying=True)
    received = rounds_received(weather)
    assert len(received) > len(set(received)) < 200 and received != sorted(received)
    assert received == rounds_received(weather) != rounds_received(weather, seed=1)


def test_a_cut_can_be_one_way():
    async def main():
        network = SimNetwork(sim.Weather(), Random(0))
        with network.cut(["a", "b"], None):
            assert network.reaches("a", "b") and network.reaches("c", "a")
            assert not network.reaches("a", "c")
        assert network.connects("a", "c")

    sim.run(main())


def test_a_commit_that_timed_out_may_land_later():
    async def main():
        network = SimNetwork(sim.Weather(ledger_timeouts=1.0), Random(0))
        ledger = SimLedger(network, Random(0))
        client, absent_at_timeout = LedgerClient(ledger, "a", Process("a")), []
        for key in (bytes([n]) for n in range(30)):
            with pytest.raises(LedgerUnavailable):
                await client.txn([Guard(key, None)], [Put(key, b"v")])
            if key not in ledger.store.items:
                absent_at_timeout.append(key)
        await asyncio.sleep(60)
        assert {key in ledger.store.items for key in absent_at_timeout} == {True, False}

    sim.run(main())


def test_the_ledger_stalls_for_an_election_and_stops_without_a_majority():
    async def main():
        ledger = SimLedger(SimNetwork(sim.Weather(), Random(0)), Random(0))
        client = LedgerClient(ledger, "a", Process("a"))
        with ledger.without([ledger.leader]):
            assert not ledger.available
            await asyncio.sleep(1.3)
            assert await client.read([Range.key(b"k")]) == [[]]
            with ledger.without(ledger.up[:1]), pytest.raises(LedgerUnavailable):
                await asyncio.sleep(60)
                await client.read([Range.key(b"k")])
        await asyncio.sleep(1.3)
        assert ledger.available

    sim.run(main())
