"""Bugs of the log in frames that are still open."""

import pytest

from stoker import sim
from stoker.host.shards.frames import copies_as_keys
from stoker.host.storage.merging import FramesMissing
from stoker.host.storage.sources import ShardSources
from stoker.ledger.frame_keys import Span
from tests.frames.test_members import LOG, Cell


@pytest.mark.xfail(
    strict=True,
    raises=FramesMissing,
    reason="a shard copies its pieces to keys only if it can read them all",
)
def test_a_shard_that_waits_for_a_lost_frame_lets_go_of_its_others():
    async def copies_of(sources):
        await (cell := Cell()).write(1, 4)
        return await copies_as_keys(cell.frames, 0, sources)

    sources = ShardSources((Span(LOG, 1, 5),))
    *copies, last = sim.run(copies_of(sources))
    assert len(copies) == 2
    assert [(span.first, span.last) for span in last.sources(sources).spans] == [(5, 5)]
