"""Limits and pauses of hosts that are still not as promised."""

import asyncio
import contextlib

import pytest

import stoker
from stoker.host.storage.quotas import LedgerUsage, Quotas
from stoker.host.storage.usage import Usage
from stoker.sim.ledger import LEDGER
from tests.host.rig import make_app, simulated, turn
from tests.host.test_absent_nodes import restart_all_on
from tests.host.test_bad_moments import crash_hosts, pause_everyone
from tests.host.test_held_for_space import add_report
from tests.host.test_ledger_space import QUOTA, TENANTS, limit_ledger
from tests.host.test_reach import alter_reports


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a restart sheds no events")
@simulated()
async def test_a_session_that_restarts_can_live_for_ever(c):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("stoker.host.core.proposals.SESSION_BYTES_MAX", 5000)
        session = await c.user.open("talker", {"shed": True})
        with contextlib.suppress(stoker.SessionFailed):
            for number in range(100):
                await turn(session, str(number))
        assert (await session.status()).state != "failed"


@known(
    "an agent cannot end before its events are stored, and the pause leaves no room for this one"
)
@simulated(hosts=1)
async def test_a_paused_session_with_a_large_event_can_be_cancelled(c, monkeypatch):
    @c.app.agent
    async def wordy() -> None:
        while True:
            await asyncio.sleep(1)
            await stoker.emit("x" * 300_000)

    await crash_hosts(c)
    session = await c.user.open("wordy", {})
    pause_everyone(c, monkeypatch)
    await asyncio.sleep(5)
    await session.cancel()
    await asyncio.sleep(60)
    assert (await session.status()).state == "cancelled"


@known("format 1 has no sizes, so its chunks are taken to fill all that is in use, the log too")
def test_an_upgraded_ledger_s_log_counts_only_twice():
    """Of 100 bytes, 81 are chunks and 4 are log."""
    quotas, ledger = Quotas([]), LedgerUsage(100, 85)
    ledger.update(0, Usage(chunks={"default": 160}, log={"default": 4}))
    quotas.review([ledger])
    assert not quotas.paused


@known("a sandbox is up or down for all work, and without a lease it is down")
@simulated()
async def test_sandboxes_that_reach_no_ledger_run_stateless_tools(c):
    with c.network.cut(["instances-0", "instances-1"], [LEDGER]):
        await asyncio.sleep(10)
        session = await c.user.open("fan", {"width": 2, "seconds": 1})
        await asyncio.sleep(30)
        during = (await session.status()).state
    await session.result()
    assert during == "done"


@known("a server that refuses work still counts as reached")
@simulated(hosts=2)
async def test_a_host_whose_only_model_server_refuses_gives_its_shards_up(c, monkeypatch):
    missed = c.hosts["host-0"]._rt.fleet, "model-1"
    alter_reports(monkeypatch, {"model-0"}, lambda *link: link == missed)
    await asyncio.sleep(30)
    assert not c.hosts["host-0"].stats().shards


@known("the hosts that were rolled back count as having missed the deploy for another 60 s")
@simulated(hosts=2)
async def test_the_last_host_of_a_rollback_drains_at_once(c):
    old = c.app
    await restart_all_on(c, make_app(c.runs, "2", [old]))
    await asyncio.sleep(70)
    c.app = old
    await c.fault("kill", "host", ["host-0"], 0.3)
    await asyncio.sleep(5)
    await c.user.drain("host-1")
    await asyncio.sleep(20)
    assert not c.hosts["host-1"].shards


@known("an agent's result is stored in spite of a pause")
@simulated(tenants=TENANTS)
async def test_the_results_of_a_paused_tenant_do_not_overfill_the_ledger(c):
    add_report(c)
    await limit_ledger(c)
    for seed in range(140):
        args = {"way": "return", "seed": seed, "size": QUOTA // 60, "after_s": 20 + seed / 5}
        await c.user.open("report", args, tenant="noisy")
    await asyncio.sleep(90)
    assert c.ledgers[0].store.used_bytes < QUOTA
