"""Open bugs of an agent's loop."""

import asyncio

import anyio
import pytest

from stoker.workflow.calls import Blocking
from stoker.workflow.replay import watchdog
from tests.workflow.driver import Driver
from tests.workflow.hosting import finish, ring
from tests.workflow.test_cancellation import careful


@pytest.mark.xfail(
    strict=True, raises=Blocking, reason="anyio cancels again at each turn, so the loop never rests"
)
def test_an_anyio_scope_may_be_cancelled_around_a_task_group_that_cleans_up(monkeypatch):
    async def main():
        with anyio.move_on_after(1):
            async with asyncio.TaskGroup() as group:
                group.create_task(careful())

    d = Driver(main)
    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 0.5)
    ring(d)
    assert finish(d) == ["tidy 1", "tidy 2"]
