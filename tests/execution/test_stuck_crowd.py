"""Many runs of one agent block at once, in real worker processes."""

import asyncio

from stoker.host.execution.forker import WorkerSpec
from stoker.workflow.replay import watchdog
from tests.execution import agents
from tests.execution.rig import running


async def test_a_healthy_run_does_not_wait_for_blocked_ones_to_be_given_up(monkeypatch):
    monkeypatch.setenv("TEST_BLOCKING_S_MAX", "1e9")
    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 1e9)
    async with running(agents.app, WorkerSpec((agents.__name__,))) as core:
        stuck = [core.start("blocker", how="sleep") for _ in range(12)]
        healthy = core.start("blocker", how="")
        calls = [(await core.settled(task)).calls[0] for task in stuck]
        await core.settled(healthy)
        for task, call in zip(stuck, calls, strict=True):
            core.answer(task, call)
        playing = asyncio.create_task(core.play(healthy))
        done, _ = await asyncio.wait([playing], timeout=15)
        playing.cancel()
    assert done
