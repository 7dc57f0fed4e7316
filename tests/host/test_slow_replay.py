"""A session that is slow to replay keeps a host's other sessions waiting only for its size."""

import asyncio
from types import SimpleNamespace

import pytest

from stoker import sim
from stoker.host.shards.recovery import REPLAY_WAIT_S, SESSION_BYTES, SLICE_BYTES, Replayer


@pytest.mark.parametrize(
    ("size", "share"),
    [(SESSION_BYTES, SESSION_BYTES / SLICE_BYTES), (SLICE_BYTES, 1), (50 * SLICE_BYTES, 1)],
)
def test_the_next_slice_waits_for_the_part_of_a_slice_that_is_still_replaying(size, share):
    async def main():
        now = asyncio.get_running_loop().time
        shard = SimpleNamespace(owned=True, wait=lambda id, wait_s: asyncio.sleep(wait_s))
        waking, began_s = [(shard, SimpleNamespace(id="slow", waking=True))], now()
        await Replayer(SimpleNamespace(now=now))._await_replays(waking, size)
        return now() - began_s

    assert sim.run(main()) == pytest.approx(share * REPLAY_WAIT_S, abs=0.002)
