"""What an agent leaves in a global reaches no other tenant, up to a host's limit."""

# ruff: noqa: F811

import psutil
import pytest

from stoker.host.execution import pool
from tests.execution.test_workers import (  # noqa: F401
    all_heavy,
    core,
    eventually,
    result_of,
    with_tenants_apart,
    worker_of,
)


@pytest.mark.parametrize("is_heavy", [False, True])
async def test_each_tenant_has_its_own_globals(core, request, is_heavy):
    if is_heavy:
        request.getfixturevalue("all_heavy")
    tenants = [f"t{number}" for number in range(40)]  # More than there used to be workers.
    tasks = [core.start("gossip", tenant=tenant, waits=True) for tenant in tenants]
    for task in tasks:
        await core.settled(task)
    for task, tenant in zip(tasks, tenants, strict=True):
        await core.play(task)
        assert core.result(task) == [tenant]


@with_tenants_apart(2)
async def test_an_idle_tenant_makes_room_and_leaves_nothing_behind(core, monkeypatch):
    monkeypatch.setattr(pool, "REPLACE_AFTER_S", -1)
    await core.settled(staying := core.start("gossip", tenant="stays", waits=True))
    pids = []
    for tenant in "abc":
        await core.settled(task := core.start("gossip", tenant=tenant))
        assert core.result(task) == [tenant]
        pids.append(worker_of(core, task).pid)
        core.stop(task)
    await eventually(lambda: not any(map(psutil.pid_exists, pids[:-1])))
    await core.play(staying)
    assert core.result(staying) == ["stays"] and not core.counters["agents_moved"]


@with_tenants_apart(1)
async def test_further_tenants_share_only_with_each_other(core):
    await core.settled(first := core.start("gossip", tenant="first", waits=True))
    for tenant in "ab":
        assert "first" not in await result_of(core, "gossip", tenant=tenant)
    await core.play(first)
    assert core.result(first) == ["first"] and core.counters["agents_beside_other_tenants"] == 2
