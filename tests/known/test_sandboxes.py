"""Known faults of sandboxes. One that needs a freezer is in sandbox/test_paused_holder.py."""

import random

import pytest

from tests.sandbox import test_calls_apart
from tests.sandbox.rig import value

start = test_calls_apart.start


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sessions would draw the same ids")
async def test_a_worker_keeps_the_seed_that_the_import_gave(start):
    async with start as rig:
        drawn = value(await rig.call("draw"))
    assert drawn[0] == random.Random(42).random()
