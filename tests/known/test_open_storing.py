"""Open bugs of how values are stored."""

import pytest

from tests.host.rig import simulated, stored, turn


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Stoker has no key for its data")
@simulated()
async def test_a_sessions_values_cannot_be_read_in_the_ledger(c):
    await turn(await c.user.open("talker"), "a made-up secret")
    assert not any(b"a made-up secret" in value for _, value in stored(c))
