"""Open bugs of agents' workers."""

# ruff: noqa: F811

import pytest

from tests.execution.test_workers import core  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an ended run has dropped its task")
async def test_asking_what_an_agent_awaits_just_after_its_end_crashes_no_worker(core, monkeypatch):
    """Its host has yet to read of the end, and so to stop the run."""
    monkeypatch.setattr(core.executor, "stop", lambda order: None)
    await core.play(task := core.start("gossip"))
    await core.executor.awaited_calls(task)
    assert not core.executor.pool.counters["agent_workers_lost"]
