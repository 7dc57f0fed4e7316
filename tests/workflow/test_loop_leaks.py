"""Things that plain asyncio leaves to addresses, the garbage collector or a shared generator."""

import asyncio
import gc

import pytest

import stoker
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import finish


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
def test_a_generator_that_is_left_early_is_closed_by_the_loop_and_not_by_the_collector(collecting):
    async def pages():
        try:
            yield
        finally:
            await echo("closed")

    async def main():
        await anext(pages())
        if collecting:
            gc.collect()
        await echo("first")
        await echo("second")

    assert finish(Driver(main)) == ["first", "closed", "second"]
    assert finish(Driver(main, rules=4)) == ["first", "second", "closed"]
