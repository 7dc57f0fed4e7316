"""A cell that has lost its model servers fails no gateway request."""

import asyncio

from stoker.protocol.outcomes import OK
from tests.cells.test_one_cluster import chat
from tests.host.rig import reach, simulated


@simulated(cells=2, shards=12)
async def test_no_request_fails_in_a_cell_that_has_lost_its_servers(c):
    async def ask():
        calls = (host.direct.call(chat(f"s{n}", "hello", 1)) for n in range(6))
        return {result.status for result in await asyncio.gather(*calls)}

    host = c.hosts["host-0"]
    for node in c.config.nodes:
        if node.cell == 1 and any(each.pool == "model" for each in node.instances):
            c.kill(node.name)
    await asyncio.sleep(10)
    await reach(lambda: len(host.cells.atlas.cards) == 2, 5)
    assert await ask() == {OK}
    assert await asyncio.wait_for(ask(), 10) == {OK}
