"""A move can be the first to read a value since it was damaged."""

import asyncio
from contextlib import suppress
from unittest.mock import patch

from stoker.ledger.checksums import Damaged
from stoker.sim.ledger import LedgerClient
from tests.cells.test_growing import add, first_cell, in_virtual_time
from tests.host.rig import stored, turn


@in_virtual_time
async def test_a_row_that_is_damaged_after_its_host_read_it_holds_only_its_own_shard():
    async with first_cell(shards=4, hosts=1) as c:
        await turn(await c.user.open("mirror"), "It goes quiet, and its log becomes a row.")
        await asyncio.sleep(200)
        key, read = stored(c, b"row/")[0][0], LedgerClient.read

        async def checked(ledger, ranges):
            found = await read(ledger, ranges)
            if any(key in dict(items) for items in found):
                raise Damaged(key)
            return found

        with patch.object(LedgerClient, "read", checked), suppress(TimeoutError):
            await add(c, 1)
            await asyncio.wait_for(c.growth.retire(0, c.said.append), 120)
        cell = (await c.growth.survey()).cells[0]
        assert len(cell.shards) == 1 and "does not match its checksum" in " ".join(cell.troubles)
