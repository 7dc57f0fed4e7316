"""An object whose class has no `restore` is only its snapshot between calls."""

import os
import signal

from stoker.protocol.steps import Release
from stoker.sandbox.pool import crew, snapshots
from tests.sandbox.rig import BOX, alive, on, sandboxes, until, value


async def series(rig, name, count, last=None, first=1):
    """The results of calls in a row, for which the host never sends the object's state."""
    orders = range(first, first + count)
    return [last := await rig.call(name, target=on(order, last)) for order in orders]


async def test_each_call_has_a_new_process_that_is_dead_before_its_result_is_out():
    async with sandboxes() as rig:
        rig.bind()
        results = await series(rig, "PlainCounter.pid", 10)
        assert len(pids := set(map(value, results))) == 10
        assert not any(map(alive, pids))
        assert not any(result.timing.recompute_s for result in results)


async def test_self_outlives_a_call_and_a_librarys_private_state_does_not():
    async with sandboxes() as rig:
        rig.bind()
        added = await series(rig, "PlainCounter.add", 3)
        known = await series(rig, "PlainCounter.register", 2, added[-1], first=4)
        assert list(map(value, added + known)) == [1, 2, 3, False, False]


async def test_the_end_of_a_call_runs_no_finalizer(tmp_path):
    (file := tmp_path / "kept").touch()
    async with sandboxes() as rig:
        rig.bind()
        value(await rig.call("PlainCounter.tidy_later", {"path": str(file)}, target=on(1)))
    assert file.exists()


async def test_a_cache_that_each_call_fills_again_is_named_once(caplog):
    async with sandboxes() as rig:
        rig.bind()
        await series(rig, "PlainCounter.pid", 3)
    assert sum("_pid_at_first_use" in line for line in caplog.messages) == 1


async def test_past_its_bound_a_node_asks_the_host_for_the_oldest_snapshot(monkeypatch):
    async with sandboxes() as rig:
        rig.bind()
        results = {"a": await rig.call("PlainCounter.add", target=on(1, object_id="a"))}
        monkeypatch.setattr(snapshots, "BYTES_MAX", 2 * len(results["a"].state))
        for name in "bc":
            results[name] = await rig.call("PlainCounter.add", target=on(1, object_id=name))

        def again(name, **how):
            return rig.call("PlainCounter.add", target=on(2, results[name], object_id=name, **how))

        assert value(await again("b")) == 2
        assert await again("a") == "needs state"
        assert value(await again("a", send_state=True)) == 2
        rig.boxes.release(Release(BOX, "s", 0, 1, 1))
        await until(lambda: rig.freed)
        assert not any(name in rig.boxes._runner._snapshots for name in "abc")


async def test_a_shared_object_outlives_its_idle_worker(monkeypatch):
    async with sandboxes() as rig:
        rig.bind()
        first = await rig.call("SharedPlainCounter.add", target=on(1))
        killed = await rig.call("SharedPlainCounter.pid", target=on(2, first))
        os.kill(value(killed), signal.SIGKILL)
        await until(lambda: not rig.boxes._runner._homes)

        dying = await rig.call("SharedPlainCounter.pid", target=on(3, killed))
        monkeypatch.setattr(crew, "SHARED_IDLE_S", -1)
        rig.boxes._runner._tend()
        assert rig.boxes._runner._homes["o"].killed
        assert value(await rig.call("SharedPlainCounter.add", target=on(4, dying))) == 2
        assert not alive(value(dying))
