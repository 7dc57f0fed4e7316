"""An async generator that an agent drops is closed at once, at a point that replays repeat."""

import asyncio
import gc
from contextvars import ContextVar

import pytest

from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import finish, out, replay

USER = ContextVar("user", default="nobody")


async def pages(lock):
    async with lock:
        try:
            while True:
                yield await echo("page")
        finally:
            await echo(f"closed for {USER.get()}")


def test_it_gives_up_its_lock_and_cleans_up_in_its_own_context():
    async def main():
        USER.set("Ann")
        lock = asyncio.Lock()
        for _ in range(3):
            async for _ in pages(lock):
                break

    assert finish(d := Driver(main)) == ["page", "closed for Ann"] * 3 and d.result is None
    assert replay(Driver(main, decided=d.decided), d.journal).handed == d.handed


def test_the_agents_return_does_not_cut_that_clean_up_short():
    async def main():
        await anext(pages(asyncio.Lock()))
        await echo("last")

    (d := Driver(main)).answer(0)
    d.answer(out(d)["last"])
    assert not d.cancels and finish(d) == ["closed for nobody"] and d.result is None


@pytest.mark.parametrize("collected_at_first", [True, False])
def test_a_replay_follows_the_record_and_not_the_collector(collected_at_first):
    async def main():
        cycle = [pages(asyncio.Lock())]
        cycle.append(cycle)
        await anext(cycle[0])
        del cycle
        if collects:
            gc.collect(0)
        await echo("one")
        await echo("two")

    gc.disable()
    try:
        collects = collected_at_first
        calls = finish(d := Driver(main))
        assert calls.index("closed for nobody") == (2 if collects else 3)
        collects = not collects
        assert replay(Driver(main, decided=d.decided), d.journal).handed == d.handed
    finally:
        gc.enable()
