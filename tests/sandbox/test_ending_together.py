"""A shared worker that must stop thousands of calls looks at its loop a few times, not for each."""

import asyncio
from unittest.mock import patch

from stoker.sandbox.worker import quiet
from stoker.sandbox.worker.scopes import Scope


async def end_all_but_one(scopes):
    endings = [asyncio.create_task(quiet.end(scope, stateful=True)) for scope in scopes]
    await asyncio.gather(*endings[1:])
    return not endings[0].done()


def test_calls_that_end_together_are_examined_together_and_judged_apart():
    scopes = [Scope(number) for number in range(1, 501)]
    with (
        patch.object(quiet, "_marks_of_strays", return_value={str(scopes[0].mark)}),
        patch.object(quiet, "_with_callbacks", return_value=set()) as looks,
    ):
        assert asyncio.run(end_all_but_one(scopes))
    assert looks.call_count < 10
