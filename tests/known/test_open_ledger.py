"""Open bugs of the ledger's blobs and of its space."""

import pytest

from stoker.host.shards.tombstones import DAY_S, Tombstones


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("each shard keeps its last 1,024 tombstones, whatever the quota")
def test_old_tombstones_are_forgotten():
    tombstones = Tombstones(0)
    for number in range(1, 20):
        tombstones.on_committed(tombstones.prepare(number, [str(number)])[0], 0)
    assert tombstones.make_room(20, 365 * DAY_S)
