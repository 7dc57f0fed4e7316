"""Bindings, leases and objects, on real workers and on the simulator's runner alike."""

import asyncio
from contextlib import suppress

import psutil
import pytest

from stoker.limits import LEASE_WAIT_S
from stoker.protocol.grace import Contact
from stoker.protocol.outcomes import Retry
from stoker.protocol.steps import Discard, Release
from stoker.sandbox.node import inline_sandboxes, open_sandboxes
from stoker.sandbox.pool import crew
from tests.sandbox.rig import (
    BOX,
    ME,
    alive,
    doomed,
    failure,
    on,
    pids_in,
    sandboxes,
    step,
    until,
    value,
)
from tests.sandbox.tools_app import app, start_every_way


def inline(ctx):
    return inline_sandboxes(ctx, app)


everywhere = pytest.mark.parametrize(
    ("make", "add"),
    [
        *((open_sandboxes, f"{kind}Counter.add") for kind in ("", "Shared", "Sync")),
        *((open_sandboxes, f"{kind}PlainCounter.add") for kind in ("", "Shared")),
        (inline, "PlainCounter.add"),
        (inline, "Counter.add"),
    ],
)
both_ways = pytest.mark.parametrize("counter", ["Counter", "SharedCounter"])


@everywhere
async def test_state_is_reused_only_by_the_version_that_made_it(make, add):
    async with sandboxes(make) as rig:
        rig.bind()
        first = await rig.call(add, target=on(1))
        uncommitted = await rig.call(add, target=on(2, first))
        assert (value(first), value(uncommitted)) == (1, 2)
        assert await rig.call(add, target=on(2, first)) == "needs state"
        again = await rig.call(add, target=on(2, first, send_state=True))
        assert value(again) == 2
        assert again.state_version != uncommitted.state_version
        late = await rig.call(add, target=on(1))
        assert failure(late).kind == "Superseded"
        assert value(await rig.call(add, target=on(3, again))) == 3


@everywhere
async def test_only_the_binding_in_the_ledger_is_served(make, add):
    async with sandboxes(make) as rig:
        assert await rig.call(add, target=on(1)) == "unbound"
        rig.bind(incarnation="my predecessor")
        assert await rig.call(add, target=on(1)) == "unbound"
        rig.bind(fence=2)
        assert await rig.call(add, target=on(1, fence=1)) == "unbound"
        assert await rig.call(add, target=on(1, fence=2), instance="other") == "unbound"
        assert value(await rig.call(add, target=on(1, fence=2))) == 1


@everywhere
async def test_a_released_fence_stays_dead_while_the_ledger_still_shows_it(make, add):
    async with sandboxes(make) as rig:
        rig.bind()
        first = await rig.call(add, target=on(1))
        rig.boxes.release(Release(BOX, "s", 0, 1, 1))
        await until(lambda: rig.freed == [("s", 1)])
        assert await rig.call(add, target=on(2, first, send_state=True)) == "unbound"
        rig.bind(fence=2)
        assert value(await rig.call(add, target=on(2, first, fence=2, send_state=True))) == 2


@pytest.mark.parametrize(
    ("counter", "ended"),
    [("Counter", 2), ("SharedCounter", 1), ("PlainCounter", 2), ("SharedPlainCounter", 1)],
)
async def test_a_cancelled_call_leaves_no_trace_and_never_overlaps_the_next(
    counter, ended, tmp_path
):
    path = str(tmp_path / "effects")
    async with sandboxes() as rig:
        rig.bind()
        first = await rig.call(f"{counter}.add", target=on(1))
        run = step(f"{counter}.scribble", {"path": path}, target=on(2, first))
        rig.start(run)
        pids = await pids_in(path + ".pids", 2)
        rig.abort(run)
        assert value(await rig.call(f"{counter}.add", target=on(3, first, send_state=True))) == 2
        assert sum(map(doomed, pids)) == ended, "only a shared worker is left"


@pytest.mark.parametrize(
    "counter", ["Counter", "SharedCounter", "PlainCounter", "SharedPlainCounter"]
)
async def test_the_holder_that_reaches_the_ledger_but_not_its_host_stops_in_time(counter, tmp_path):
    path = str(tmp_path / "effects")
    async with sandboxes() as rig:
        binding, other = rig.bind(), rig.bind(session="other")
        kept = await rig.call(f"{counter}.add", target=on(1, object_id="p"), session=other.session)
        answer = rig.call(f"{counter}.scribble", {"path": path}, target=on(1))
        await pids_in(path + ".pids", 2)
        rig.revoke(binding)
        async with asyncio.timeout(LEASE_WAIT_S):
            assert await answer == "unbound"
        await until(lambda: rig.freed == [("s", 1)])
        size = (tmp_path / "effects").stat().st_size
        target = on(2, kept, object_id="p")
        assert value(await rig.call(f"{counter}.add", target=target, session="other")) == 2
        assert (tmp_path / "effects").stat().st_size == size


async def test_hosts_promises_keep_a_worker_alive_until_they_stop(tmp_path):
    def with_grace(ctx):
        ctx.cluster.lease_grace_s = 60
        return open_sandboxes(ctx)

    async with sandboxes(with_grace) as rig:
        rig.bind()
        holder = rig.call("SyncCounter.spin", {"started": str(tmp_path / "a")}, target=on(1))
        (pid,), moment = await pids_in(tmp_path / "a"), None
        rig.ledger.cut = True
        for _ in range(round(LEASE_WAIT_S / 0.1)):
            moment = rig.boxes.count(Contact("host", ME, 0.0, moment)).moment
            await asyncio.sleep(0.1)
        assert alive(pid) and rig.boxes.serving
        assert (await holder).retry is Retry.FREE
        assert not alive(pid)
        rig.boxes.count(Contact("host", ME, 0.0, rig.boxes.count(Contact("host", ME, 0.0)).moment))
        assert not rig.boxes.serving


@pytest.mark.parametrize("counter", ["SyncCounter", "SyncPlainCounter"])
async def test_a_lapse_kills_stateful_work_only_and_bindings_are_read_again(counter, tmp_path):
    stateful, stateless, go = (str(tmp_path / name) for name in ("a", "b", "go"))
    async with sandboxes() as rig:
        rig.bind()
        first = await rig.call(f"{counter}.add", target=on(1))
        holder = rig.call(f"{counter}.spin", {"started": stateful}, target=on(2, first))
        bystander = rig.call("wait_for", {"path": go, "started": stateless})
        (pid,), _ = await pids_in(stateful), await pids_in(stateless)
        rig.ledger.cut = True
        assert (await holder).retry is Retry.FREE
        assert not alive(pid)
        assert not rig.boxes.serving
        rig.bind(fence=2)
        stale = rig.call(f"{counter}.add", target=on(2, first, send_state=True))
        rig.ledger.cut = False
        assert await stale == "unbound"
        target = on(2, first, fence=2, send_state=True)
        assert value(await rig.call(f"{counter}.add", target=target)) == 2
        (tmp_path / "go").touch()
        assert value(await bystander)


async def test_a_method_that_holds_the_gil_for_longer_than_a_lease_is_left_alone():
    async with sandboxes() as rig:
        rig.bind()
        args = {"seconds": int(2 * LEASE_WAIT_S)}
        assert value(await rig.call("SyncCounter.hold_the_gil", args, target=on(1))) is None


async def test_a_method_starts_a_process_as_a_script_would(tmp_path):
    async with sandboxes() as rig:
        rig.bind()
        args = {"folder": str(tmp_path)}
        said = value(await rig.call("SyncCounter.start_every_way", args, target=on(1)))
    assert said == start_every_way(str(tmp_path))
    assert (said["signals"], said["no right"][:15]) == (repr(b"0\n"), "PermissionError")


async def test_starting_a_process_runs_no_librarys_fork_handler():
    async with sandboxes() as rig:
        rig.bind()
        assert value(await rig.call("SyncCounter.forks_to_start", target=on(1))) == 0


async def test_a_program_that_is_missing_does_not_make_its_call_hard_to_stop(tmp_path):
    started = str(tmp_path / "started")
    async with sandboxes() as rig:
        rig.bind()
        run = step("SharedCounter.miss_a_program", {"started": started}, target=on(1))
        rig.start(run)
        (worker,) = await pids_in(started)
        rig.abort(run)
        assert value(await rig.call("SharedCounter.add", target=on(2))) == 1
        assert alive(worker)


async def test_a_call_goes_on_when_every_process_below_the_node_is_stopped(tmp_path):
    started, go = str(tmp_path / "started"), tmp_path / "go"
    others = psutil.Process().children(recursive=True)
    async with sandboxes() as rig:
        rig.bind()
        args = {"path": str(go), "started": started}
        answer = rig.call("Counter.wait_for_a_child", args, target=on(1))
        await pids_in(started)
        for process in psutil.Process().children(recursive=True):
            if process not in others:
                with suppress(psutil.NoSuchProcess):
                    process.suspend()
        go.touch()
        assert value(await answer) == 0


@both_ways
async def test_a_server_lives_as_long_as_its_object(counter, tmp_path):
    started = str(tmp_path / "server")
    async with sandboxes() as rig:
        rig.bind()
        first = await rig.call(f"{counter}.serve", {"started": started}, target=on(1))
        (server,) = await pids_in(started)
        value(await rig.call(f"{counter}.add", target=on(2, first)))
        assert alive(server)
        rig.boxes.discard(Discard(BOX, "s", ["o"]))
        await until(lambda: not alive(server))
        assert failure(await rig.call(f"{counter}.add", target=on(1))).kind == "Superseded"


@everywhere
async def test_an_object_that_a_deposed_host_discarded_can_be_restored(make, add):
    async with sandboxes(make) as rig:
        rig.bind()
        first = await rig.call(add, target=on(1))
        rig.boxes.discard(Discard(BOX, "s", ["o", "not yet made"]))
        assert await rig.call(add, target=on(2, first)) == "needs state"
        assert value(await rig.call(add, target=on(2, first, send_state=True))) == 2
        assert value(await rig.call(add, target=on(1, object_id="not yet made"))) == 1


async def test_idle_objects_give_up_their_workers_when_there_are_too_many(monkeypatch):
    monkeypatch.setattr(crew, "IDLE_OBJECTS_LEAST", 3)
    async with sandboxes(slots=1) as rig:
        rig.bind()
        firsts = [await rig.call("SyncCounter.add", target=on(1, object_id=n)) for n in "abcdef"]
        await until(lambda: len(rig.boxes._runner._homes) == 3)
        oldest = on(2, firsts[0], object_id="a")
        assert await rig.call("SyncCounter.add", target=oldest) == "needs state"
        oldest = on(2, firsts[0], object_id="a", send_state=True)
        assert value(await rig.call("SyncCounter.add", target=oldest)) == 2


async def test_a_stream_of_objects_leaves_no_descriptor_behind():
    def descriptors():
        family = [psutil.Process(), *psutil.Process().children()]
        return sum(process.num_fds() for process in family)

    async def use(name):
        while (result := await rig.call("SyncCounter.add", target=on(1, object_id=name))).retry:
            pass
        rig.boxes.discard(Discard(BOX, "s", [name]))
        return value(result)

    async with sandboxes(slots=4) as rig:
        rig.bind()
        before = descriptors()
        for batch in range(50):
            assert await asyncio.gather(*(use(f"{batch}.{n}") for n in range(4))) == [1] * 4
        await until(lambda: descriptors() < before + 100)
