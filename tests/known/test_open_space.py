"""Sessions that cannot stop or go on for lack of room."""

import asyncio
from contextlib import suppress

import pytest

import stoker
from stoker.blobs.interface import BlobsFull, BlobsUnavailable
from tests.host.rig import simulated
from tests.host.test_clean_ups_in_a_pause import add_read, cancel_in_a_pause
from tests.host.test_history_in_blobs import LARGE, failing, watched


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a session's records commit in order, and its end comes after the large value")
@simulated(shards=1)
async def test_a_session_whose_large_value_cannot_be_stored_can_be_closed(c):
    await watched(c)
    session = await c.user.open("mirror")
    with failing("put", BlobsFull):
        sending = asyncio.create_task(session.send(LARGE))
        await asyncio.sleep(1)
        closed, _ = await asyncio.wait(
            [closing := asyncio.create_task(session.close())], timeout=20
        )
    await asyncio.gather(sending, closing, return_exceptions=True)
    assert closed


@known("a deletion waits for the session's records, and so for its large value")
@simulated(shards=1)
async def test_a_session_with_a_large_value_can_be_deleted_while_the_blob_store_is_down(c):
    await watched(c)
    session = await c.user.open("mirror")
    with failing("put", BlobsUnavailable):
        sending = asyncio.create_task(session.send(LARGE))
        await asyncio.sleep(1)
        deleting = asyncio.create_task(session.delete())
        await asyncio.wait([deleting], timeout=20)
        is_deleted = deleting.done() and not deleting.exception()
    await asyncio.gather(sending, deleting, return_exceptions=True)
    assert is_deleted


@known("failing the calls that have no room would let a loop of retries store failures for ever")
@simulated(hosts=1)
async def test_a_clean_up_that_has_spent_its_room_still_ends(c, monkeypatch):
    read = add_read(c)

    @c.app.agent
    async def job() -> None:
        try:
            await stoker.receive()
        finally:
            for _ in range(200):
                with suppress(stoker.CallFailed):
                    await read(2000, 0)
            await read(1, 0)

    session, _ = await cancel_in_a_pause(c, monkeypatch)
    await asyncio.sleep(200)
    assert (await session.status()).state != "working"
