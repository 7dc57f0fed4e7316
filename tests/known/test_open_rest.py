"""Open bugs of security, of hosts under faults, and of steps that are late."""

import asyncio
import errno
import socket
import subprocess
from contextlib import closing, suppress
from unittest.mock import Mock, patch

import pytest

from stoker.bench.harness import run_job
from stoker.bench.runs import make_job
from stoker.errors import StokerError
from stoker.host.cluster.heartbeat import HeartbeatMonitor
from stoker.ledger.supervisor import descriptors
from stoker.ledger.supervisor.sockets import Sockets
from stoker.protocol import operations as op
from stoker.sim.ledger import LEDGER
from tests.cells.test_one_cluster import chat
from tests.cells.test_tokens import OPERATORS, send
from tests.cluster.test_private_files import layout, running
from tests.host import test_history_in_blobs as in_blobs
from tests.host.rig import simulated
from tests.host.test_containment import plant
from tests.host.test_history_in_blobs import one_disk  # noqa: F401
from tests.host.test_weights import moves_in, starved
from tests.known.test_fairness import A_FIFTH_LOST, LONG_CONTEXTS, TOO_MANY_CONTEXTS, known
from tests.ledger import conftest as ledger_fixtures
from tests.policy.office import in_office

make_members, trio = ledger_fixtures.make_members, ledger_fixtures.trio


@known("the app's files are neither hidden from tools nor made read-only for them")
async def test_a_tool_cannot_edit_the_apps_files(tmp_path):
    config, app = layout(tmp_path), tmp_path / "app.py"
    async with running(config) as (_, ask):
        await ask("by_shell", script=f"echo '# edited' >> '{app}'")
    assert "# edited" not in app.read_text()


@known("a host cannot tell a cut from the loss of all the others, which it must outlive")
@simulated(hosts=2, tenants=OPERATORS)
async def test_a_cut_off_host_refuses_a_revoked_token(c):
    await asyncio.sleep(5)
    served, alone, rest = False, ["host-1"], ["host-0", LEDGER]
    with c.network.cut(alone, rest), c.network.cut(rest, alone):
        await asyncio.sleep(5)
        await c.hosts["host-0"].ask(op.SetTenant("ended", op.TenantChange(token_sha256="")))
        with suppress(StokerError):
            await send(c.hosts["host-1"], "ended", chat("s", "hello", 0))
            served = True
    assert not served


@pytest.mark.xfail(
    strict=True, raises=(ExceptionGroup, AssertionError), reason="nothing contains an error there"
)
@simulated(hosts=1)
async def test_an_error_in_a_heartbeat_ends_no_host(c, monkeypatch, internal_errors):
    host = c.hosts["host-0"]
    plant(monkeypatch, HeartbeatMonitor, "_observe")
    await asyncio.sleep(60)
    internal_errors.clear()
    assert c.hosts["host-0"] is host


@known("the limit can be set only on a borrowed socket")
def test_the_connections_of_a_child_that_cannot_be_traced_give_up_on_silence(monkeypatch):
    """A connection with no limit stays in TCP's backoff after a partition."""
    refusal = PermissionError(errno.EPERM, "tracing is not allowed")
    monkeypatch.setattr(descriptors.Descriptors, "borrow", Mock(side_effect=refusal))
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[listener.fileno()]) as child,
    ):
        with suppress(OSError), closing(Sockets(child.pid)) as sockets:
            sockets.limit_new()
        assert listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)


@known("its weight is only halved, after each few seconds of lag")
@simulated(hosts=3, shards=66)
async def test_a_starved_host_gives_its_shards_away_within_ten_seconds(c):
    with starved(c, ["host-0"]):
        assert await moves_in(c, 10) >= 21


@known("a host keeps its weight unless most of the others have room")
@simulated(hosts=3, shards=66)
async def test_two_starved_hosts_give_shards_to_the_one_that_is_well(c):
    with starved(c, ["host-0", "host-1"]):
        assert await moves_in(c, 120)


@known("nothing tells such a call from the short ones before it, and no call is pre-empted")
@in_office(slots=8)
async def test_long_calls_with_new_arguments_after_many_short_ones_leave_the_kept_slots(office):
    user, builders = await office.admitted("user"), await office.admitted("batch", 8)
    await office.work(user, "shell", 0.5)
    await office.work(builders, "shell", [0.4 + n / 1000 for n in range(40)] + [60], steps=41)
    await asyncio.sleep(100)
    assert office.ratios("user")[-1] <= 3


@known("the counts are made afresh for each reading, in one step")
@simulated(hosts=1)
async def test_a_reading_of_the_metrics_does_not_visit_every_session(c):
    for _ in range(50):
        await c.user.open("sleeper", {"seconds": 600})
    host = c.hosts["host-0"]
    kind = type(next(it for shard in host.shards.values() for it in shard.sessions.values()))
    with patch.object(kind, "loose_ends", autospec=True, side_effect=kind.loose_ends) as visits:
        host.stats()
    assert visits.call_count < 50


@known("values that small go into the ledger, ahead of other tenants' records")
@pytest.mark.usefixtures("one_disk")
def test_a_flood_of_values_just_under_32_kb_does_not_delay_another_tenants_steps():
    in_blobs.check_a_flood_delays_no_other_tenant(size=30_000, count=400)


def short_steps_p99(folder, scenario, *settings):
    (path := folder / "scenario.toml").write_text(scenario)
    job = make_job(str(path), list(settings), sim=True)
    return run_job(job, folder / "out", lambda line: None, False)["short_steps"]["p99"]


@known("a turn with no long steps can be held only at a short one")
def test_short_steps_stay_prompt_when_three_tenants_each_outgrow_the_cache(tmp_path):
    scenario = LONG_CONTEXTS.replace("seconds = 3", "seconds = 0.5") + TOO_MANY_CONTEXTS
    settings = "load.sessions=24", "load.tenants=3", "run.measure_s=120"
    assert short_steps_p99(tmp_path, scenario, *settings) <= 3


@known("the other servers have more contexts to compute again than they can")
@pytest.mark.timeout(900)
def test_short_steps_stay_prompt_when_a_fifth_of_the_machines_are_cut_off(tmp_path):
    fleet = A_FIFTH_LOST.partition("[[faults]]")[0]
    split = '[[faults]]\nat_s = 125\ndo = "split"\ncount = 0.2\nfor_s = 40\n'
    agents = LONG_CONTEXTS.replace("20_000", "80_000").replace("steps = 40", "steps = 100")
    sizes = "cluster.hosts=5", "sandboxes.instances=5", "sandboxes.slots=40"
    settings = *sizes, "models.cache_tokens=3000000", "run.warmup_s=120"
    assert short_steps_p99(tmp_path, agents + fleet + split, *settings) <= 3
