"""A replay that is wide or slow holds nothing up for good, and uses up no timeout."""

import asyncio

import stoker
from stoker.host.execution.local import LocalExecutor
from tests.host.rig import crash_hosts, simulated
from tests.host.test_directories import crash_sandboxes


@simulated(hosts=1)
async def test_a_crowded_session_replays_the_agents_whose_results_wait(c, monkeypatch):
    @c.app.tool(timeout=3600)
    async def export() -> str:
        await asyncio.sleep(60)
        return "done"

    @c.app.tool(timeout=7000)
    async def endless() -> None:
        await asyncio.sleep(6000)

    @c.app.agent
    async def helper(depth: int) -> None:
        await (helper(depth - 1) if depth else stoker.emit(export()))

    @c.app.agent
    async def job() -> None:
        child = helper(8)
        await asyncio.sleep(5)
        await asyncio.gather(child, *(endless() for _ in range(200)))

    monkeypatch.setattr("stoker.host.core.agents.PENDING_CALLS_MAX", 1)
    for node in c.config.nodes:
        c.kill(node.name)
        c.start(node.name)
    session = await c.user.open("job")
    await asyncio.sleep(20)
    await crash_hosts(c)
    assert (await asyncio.wait_for(session.next_event(), 300)).value == "done"


@simulated(hosts=1)
async def test_a_cancel_is_dated_after_the_replay_that_it_waits_for(c, monkeypatch):
    @c.app.tool
    async def release() -> None:
        await asyncio.sleep(0.2)

    @c.app.agent
    async def desk() -> None:
        try:
            for number in range(60):
                await stoker.emit(number)
            await stoker.receive()
        finally:
            async with asyncio.timeout(3):
                await release()
            c.runs["tidied"] = 1

    def start_slowly(executor, order, start=LocalExecutor.start):
        """The host hears of one step of the replay every tenth of a second."""
        start(executor, order)
        run, loop = executor._runs[order.task], asyncio.get_running_loop()
        on_ran, began = run.on_ran, loop.time()
        run.on_ran = lambda ran: loop.call_at(began + run.events / 10, on_ran, ran)

    monkeypatch.setattr(LocalExecutor, "start", start_slowly)
    await crash_sandboxes(c)
    await crash_hosts(c)
    session = await c.user.open("desk")
    await asyncio.sleep(600)
    await session.cancel()
    await asyncio.sleep(60)
    assert (await session.status()).state == "cancelled" and c.runs["tidied"]
