"""A status has its session's own usage, and the metrics have turns' slowdowns."""

import asyncio

import pytest

import stoker
from tests.host.rig import Parrot, crash_hosts, noise, simulated, turn


@pytest.mark.parametrize("restarts", [False, True])
@simulated()
async def test_usage_outlasts_restarts_rests_takeovers_and_the_end(c, restarts):
    session, other = [await c.user.open("talker", {"shed": restarts}) for _ in range(2)]
    for count, pause_s in enumerate([0, 0, 1, 400, 70, 0], 1):
        await turn(session, f"message {count}")
        await asyncio.sleep(pause_s)
        if count % 2:
            await crash_hosts(c)
        usage = (await session.status()).usage
        assert {pool: it.steps for pool, it in usage.items()} == {"model": count, "sandbox": count}
    await session.send("bye")
    await session.result()
    await asyncio.sleep(400)
    listed = {each.id: each.usage for each in await c.user.list()}
    assert listed == {session.id: usage, other.id: {}}
    for billed in (await c.user.usage()).rows:
        own = usage[billed.pool]
        assert own.seconds == pytest.approx(billed.seconds, abs=1e-4)
        for name in "steps", "prompt_tokens", "cached_tokens", "output_tokens":
            assert getattr(own, name) == getattr(billed, name)
    assert usage["model"].output_tokens == 30


@simulated()
async def test_a_chunk_that_leaves_out_ended_agents_steps_keeps_their_usage(c):
    @c.app.agent
    async def errands(ballast: str) -> None:
        """Its argument makes it too large to be rewritten whole at each pass."""
        while await stoker.receive(bool):
            stoker.emit(await c.app.agents["once"]())

    await crash_hosts(c)
    session = await c.user.open("errands", {"ballast": noise(0, 500_000)})
    for count in range(1, 6):
        await turn(session, True)
        await asyncio.sleep(130)
        await crash_hosts(c)
        assert (await session.status()).usage["sandbox"].steps == count


@simulated()
async def test_an_engine_s_absurd_counts_do_not_keep_a_session_from_being_stored(c, monkeypatch):
    complete = Parrot.complete

    async def boast(self, completion):
        result = await complete(self, completion)
        result.timing.prompt_tokens, result.timing.output_tokens = 2**63 - 1, -1
        return result

    monkeypatch.setattr(Parrot, "complete", boast)
    session = await c.user.open("talker")
    for _ in range(3):
        await turn(session, "hello")
    await asyncio.sleep(400)
    usage = (await session.status()).usage["model"]
    assert (usage.prompt_tokens, usage.output_tokens) == (2**53, 0)


@simulated(slots=1, hosts=1)
async def test_a_turn_that_waits_as_long_as_it_works_has_a_slowdown_of_two(c):
    await c.user.drain("box-1")
    sessions = [await c.user.open("once", {"seconds": 10}) for _ in range(2)]
    for session in sessions:
        await session.result()
    slowdowns = c.hosts["host-0"].stats().slowdowns
    assert (slowdowns.counts[0], sum(slowdowns.counts)) == (1, 2)
    assert slowdowns.total == pytest.approx(3, abs=0.05)
