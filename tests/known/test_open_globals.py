"""Open bugs of agents' globals."""

# ruff: noqa: F811

import pytest

from tests.execution.test_workers import core, result_of, with_tenants_apart  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a process for each costs too much")
@with_tenants_apart(1)
async def test_a_global_reaches_no_other_tenant_past_the_hosts_limit(core):
    await core.settled(core.start("gossip", tenant="first", waits=True))
    assert [await result_of(core, "gossip", tenant=tenant) for tenant in "ab"] == [["a"], ["b"]]
