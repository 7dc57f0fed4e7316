"""A listing of all sessions is whole, or says what it lacks."""

import pytest

from stoker.client import PartialListing
from stoker.protocol.sharding import shard_of
from tests.host.rig import crash_hosts, simulated
from tests.host.test_unreadable import replaced


@pytest.mark.parametrize("order", ["id", "slowest"])
@simulated(shards=4, hosts=2)
async def test_a_damaged_shard_is_named_and_the_rest_are_listed(c, order):
    ids = {shard_of(id, 4): id for id in map(str, range(40))}
    for id in ids.values():
        await c.user.open("mirror", id=id)
    with replaced(c, b"log/0000/", b"\x02\x01"):
        await crash_hosts(c)
        with pytest.raises(PartialListing, match="shard 0 ") as caught:
            await c.user.list(order=order)
    assert caught.value.shards == [0]
    assert {each.id for each in caught.value.sessions} == {ids[1], ids[2], ids[3]}
