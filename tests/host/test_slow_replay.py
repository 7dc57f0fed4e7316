"""A session that is slow to replay keeps a host's other shards waiting only for its size."""

import asyncio
from types import SimpleNamespace

import pytest

from stoker import sim
from stoker.host.shards.recovery import REPLAY_WAIT_S, SESSION_BYTES, SLICE_BYTES, Recovery


@pytest.mark.parametrize(
    ("size", "share"),
    [(SESSION_BYTES, SESSION_BYTES / SLICE_BYTES), (SLICE_BYTES, 1), (50 * SLICE_BYTES, 1)],
)
def test_the_next_shard_waits_for_the_part_of_a_slice_that_is_still_replaying(size, share):
    async def main():
        now, turns = asyncio.get_running_loop().time, asyncio.Lock()
        shard = SimpleNamespace(wait=lambda id, wait_s: asyncio.sleep(wait_s))
        slow, other = (
            Recovery(SimpleNamespace(now=now), shard, None, None, turns) for _ in range(2)
        )
        slow._waking.append(SimpleNamespace(id="slow", waking=True))
        began_s = now()
        await asyncio.gather(slow._in_slices(iter([size])), other._in_slices(iter([size])))
        return now() - began_s

    assert sim.run(main()) == pytest.approx(share * REPLAY_WAIT_S, abs=0.002)
