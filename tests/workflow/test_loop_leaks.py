"""Things that plain asyncio leaves to addresses, the garbage collector or a shared generator."""

import asyncio
import contextlib
import gc

import numpy
import pytest

import stoker
from tests.workflow.driver import Driver, echo


def test_a_task_that_the_loop_did_not_make_is_refused():
    async def main():
        asyncio.Task(asyncio.sleep(1))

    assert "asyncio.create_task" in Driver(main).failure.message


def test_seeding_the_generator_does_not_repeat_ids():
    async def main():
        stoker.random().seed(7)
        return str(stoker.uuid())

    first, again, other = (Driver(main, path=path).result for path in ("0.1", "0.1", "0.2"))
    assert first == again != other


def test_as_completed_gives_finished_calls_in_the_order_given():
    async def main():
        early = [echo(number) for number in range(12)]
        await asyncio.gather(*early)
        late = [asyncio.sleep(0, number) for number in range(12, 18)]
        return [await each for each in asyncio.as_completed(early[::-1] + late)]

    d = Driver(main)
    for index in range(12):
        d.answer(index, index)
    assert d.result == [*reversed(range(12)), *range(12, 18)]


@pytest.mark.parametrize("collecting", [False, True])
def test_a_generator_that_is_left_early_is_closed(collecting):
    async def main():
        lock, stop = asyncio.Lock(), stoker.receive()

        async def pages(cycle):
            async with lock:
                while True:
                    yield await echo(len(cycle))

        for _ in range(3):
            cycle = []
            cycle.append(pages(cycle))
            async for _page in cycle[0]:
                break
            del cycle
            if collecting:
                gc.collect()
        stop.cancel()

    d = Driver(main)
    for index in (1, 2, 3):
        d.answer(index)
    d.confirm_cancels()
    assert d.result is None


def in_an_array(items):
    array = numpy.empty(len(items), dtype=object)
    for number, item in enumerate(items):
        array[number] = item
    return lambda: array[0]


def on_a_class(items):
    class Batch:
        held = items

    instance = Batch()
    return lambda: instance.held[0]


def in_a_long_list(items):
    nested = [*range(1000), [*range(1000), items]]
    return lambda: nested[-1][-1][0]


HOLDERS = [in_an_array, on_a_class, in_a_long_list]


@pytest.mark.parametrize("hold", HOLDERS)
def test_a_generator_that_is_held_stays_open(hold):
    async def numbers():
        yield 1
        yield 2

    @contextlib.asynccontextmanager
    async def managed(log):
        yield
        log.append("left")

    async def main():
        held, log = hold([numbers()]), []
        async with managed(log):
            log.append(await anext(held()))
            await echo()
            log.append(await anext(held()))
        return log

    d = Driver(main)
    d.answer(0)
    assert d.result == [1, 2, "left"]


@pytest.mark.parametrize("hold", HOLDERS)
def test_a_failure_that_is_held_can_be_handled_later(hold):
    async def main():
        held = hold([echo()])
        await stoker.receive()
        return held().exception().kind

    d = Driver(main)
    d.fail(0)
    d.answer(1)
    assert d.result == "Boom"
