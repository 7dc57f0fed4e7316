"""A call is overdue only once its bytes have stopped moving."""

import asyncio
import gc
from unittest.mock import Mock

import pytest

from stoker.blobs.calls import in_time, member_timeout
from stoker.blobs.interface import BlobsUnavailable
from stoker.blobs.messages import PutBlob
from stoker.blobs.names import name_blob
from stoker.blobs.wire import _BlobConnection
from tests.blobs.test_store import simulated


async def send_with_gaps(gap_s):
    writer = Mock(is_closing=lambda: False, drain=lambda: asyncio.sleep(gap_s))
    data = bytes(4 << 20)
    request = PutBlob(blobs={name_blob(0, "a", data): data})
    await in_time("member", _BlobConnection(None, writer).send, request)


@simulated
async def test_a_write_goes_on_for_as_long_as_it_moves():
    await send_with_gaps(3)
    with pytest.raises(BlobsUnavailable, match="in time"):
        await send_with_gaps(30)


async def test_a_timeout_leaves_no_cycle():
    """Every commit has one, and cycles would keep a host's garbage collector at work."""

    async def wait():
        async with member_timeout(1) as restart:
            await asyncio.sleep(0)
            restart()

    gc.collect()
    gc.disable()
    try:
        for _ in range(100):
            await wait()
        assert gc.collect() < 100
    finally:
        gc.enable()
