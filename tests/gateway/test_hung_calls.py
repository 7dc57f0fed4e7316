"""A call with a key outlives its client, but not for ever."""

import asyncio
from math import inf

import pytest

from stoker import sim
from stoker.gateway.relay import GRACE_S
from tests.gateway.rig import asker, cluster
from tests.host.rig import Parrot

BODY = {"messages": [{"role": "user", "content": "hi"}]}


def run(scenario, *durations_s):
    """One slot, whose calls take these times, and then the last for ever. Returns their count."""
    calls = []

    class Slow(Parrot):
        async def complete(self, completion):
            calls.append(completion)
            await asyncio.sleep(min(durations_s[min(len(calls), len(durations_s)) - 1], 1e6))
            return await super().complete(completion)

    async def main():
        async with cluster(Slow, slots=1) as running, asyncio.timeout(20 * GRACE_S):
            await scenario(asker(running))

    sim.run(main())
    return len(calls)


@pytest.mark.parametrize("session", ["s", ""])
@pytest.mark.parametrize("patience_s", [1, 10])
def test_a_timeout_ends_the_call_whether_or_not_its_client_waits(session, patience_s):
    async def scenario(ask):
        failure = await ask(BODY | {"timeout": 3}, "k", session, patience_s)
        assert failure.kind == "Timeout" if patience_s > 3 else failure is None
        await asyncio.sleep(3)
        assert (await ask(BODY, "k", session, 5)).message["content"] == "1:hi"

    assert run(scenario, inf, 0) == 2


def test_a_retry_with_a_timeout_leaves_the_call_to_those_who_wait():
    async def scenario(ask):
        first = asyncio.create_task(ask(BODY, "k"))
        await asyncio.sleep(5)
        assert (await ask(BODY | {"timeout": 3}, "k")).kind == "Timeout"
        assert (await first).message["content"] == "1:hi"

    assert run(scenario, 20) == 1


def test_a_call_that_nobody_comes_back_for_frees_its_slot():
    async def scenario(ask):
        assert await ask(BODY, "k", patience_s=5) is None
        assert await ask(BODY, session="other", patience_s=GRACE_S + 5)

    assert run(scenario, inf, 0) == 2


def test_retries_that_come_and_go_do_not_keep_a_hung_call_alive():
    async def scenario(ask):
        assert any([await ask(BODY, "k", patience_s=GRACE_S / 10) for _ in range(12)])

    assert run(scenario, inf, 0) == 2


def test_a_slow_call_is_kept_for_a_retry_that_waits():
    async def scenario(ask):
        assert await ask(BODY, "k", patience_s=2) is None
        await asyncio.sleep(GRACE_S - 10)
        assert await ask(BODY, "k")

    assert run(scenario, 5 * GRACE_S) == 1


def test_a_slow_call_with_an_impatient_client_is_answered_in_the_end():
    async def scenario(ask):
        while not await ask(BODY, "k", patience_s=GRACE_S / 4):
            pass

    assert run(scenario, 3 * GRACE_S) == 3
