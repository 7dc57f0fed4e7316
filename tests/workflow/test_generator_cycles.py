"""A dropped async generator that refers to itself is closed once its agent has no call running."""

import asyncio

import pytest

from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import out, replay


class Feed:
    def __init__(self, lock):
        self.lock, self.pages = lock, self.read()

    async def read(self):
        async with self.lock:
            yield


@pytest.mark.parametrize("drops", [True, False])
def test_it_gives_up_its_lock_only_if_nothing_else_leads_to_it(drops):
    async def main():
        feeds = [Feed(lock := asyncio.Lock())]
        await anext(feeds[0].pages)
        await echo("first")
        if drops:
            feeds.clear()
        async with asyncio.timeout(60), lock:
            await echo("locked")

    (d := Driver(main)).answer(0)
    assert ("locked" in out(d)) is drops
    assert replay(Driver(main, decided=d.decided), d.journal).handed == d.handed
