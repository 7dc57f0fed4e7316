"""Open bugs of the blob store."""

import asyncio
from contextlib import suppress

from tests.known.test_open_agents import open_bug
from tests.ledger import conftest as ledger_fixtures
from tests.ledger.test_blobs import A, C, store
from tests.ledger.test_majorities import all_run, rejoin_without_blobs

make_members, trio = ledger_fixtures.make_members, ledger_fixtures.trio


@open_bug("a member must prove that its ledger is current before it deletes, and a learner cannot")
async def test_a_member_that_is_still_copying_takes_deletions(trio, until):
    """It gets no vote for as long as it cannot copy from the second member."""

    async def holds(name, count):
        state = (await trio.client.blobs.members())[name]
        return state and state.blobs == count

    await all_run(trio, until)
    old = await store(trio, "old")
    _, (first, second) = await rejoin_without_blobs(trio, C, until)
    first.resume()
    await until(lambda: holds(C, len(old)))
    deleting = asyncio.create_task(trio.client.blobs.delete([*old]))
    await until(lambda: holds(A, 0))
    with suppress(TimeoutError):
        await until(lambda: holds(C, 0), timeout_s=3)
    has_deleted = await holds(C, 0)
    second.resume()
    await asyncio.gather(deleting, return_exceptions=True)
    assert has_deleted
