"""What one call starts, sets or writes in a worker reaches its object, and no other call."""

from pathlib import Path

import pytest

from tests.sandbox.rig import doomed, failure, on, pids_in, sandboxes, step, until, value


@pytest.fixture
def start(tmp_path, monkeypatch):
    monkeypatch.setenv("APART_FOLDER", str(tmp_path))
    return sandboxes(app=str(Path(__file__).with_name("apart_app.py")))


async def test_a_stopped_call_ends_its_own_programs_even_if_it_returns(start, tmp_path):
    async with start as rig:
        rig.bind()
        args = {"started": str(tmp_path / "pids")}
        answer = rig.call("Kept.handle_the_stop", args, target=on(0), timeout_s=3600)
        own, older, worker = await pids_in(args["started"], 3)
        rig.time_out()
        assert failure(await answer).kind == "Timeout"
        assert doomed(own) and not doomed(older)
        assert value(await rig.call("Kept.pid", target=on(1))) == worker


async def test_a_failure_is_reported_once_the_calls_work_has_ended(start):
    async with start as rig:
        rig.bind()
        failure(await rig.call("Kept.fail", target=on(0)))
        assert value(await rig.call("Kept.report", target=on(1))) == [True, True]
        failed = failure(await rig.call("Undone.fail", target=on(0, object_id="other")))
        assert doomed(int(failed.message))


async def test_a_decimal_context_stays_with_its_object_or_its_call(start):
    async with start as rig:
        rig.bind()
        first = await rig.call("Undone.third", target=on(0))
        assert value(first) == value(await rig.call("Undone.third", target=on(1, first))) == "0.333"
        assert value(await rig.call("third", {"digits": 2})) == "0.33"
        assert len(value(await rig.call("third", session="other"))) == 30


async def test_the_imports_files_and_rotating_logs_get_each_line_once(start, tmp_path):
    async with start as rig:
        rig.bind()
        for number in range(6):
            value(await rig.call("Plain.note", target=on(0, object_id=str(number))))
        await rig.call("third")
        assert (tmp_path / "audit").read_text().split() == ["header", *["method"] * 6, "tool"]
        assert [len(log.read_text().split()) for log in tmp_path.glob("log*")] == [2, 2, 2]


@pytest.mark.parametrize("rules", [4, 5])
async def test_workers_draw_different_numbers_whatever_the_seed(start, rules):
    async with start as rig:
        runs = [step("draw", session=name) for name in "ab"]
        for run in runs:
            run.work.rules = rules
        assert len({number for run in runs for number in value(await rig.start(run))}) == 6


async def test_shared_plain_objects_have_their_own_worker_and_load_outside_the_timeout(start):
    async with start as rig:
        rig.bind()
        filled = await rig.call("Table.fill", target=on(0))
        worker = value(await rig.call("Table.pid", target=on(1, filled), timeout_s=1))
        assert value(await rig.call("Feed.pid", target=on(0, object_id="feed"))) != worker


async def test_a_worker_is_not_evicted_before_its_failed_call_is_saved(start, monkeypatch):
    monkeypatch.setattr("stoker.sandbox.pool.crew.IDLE_OBJECTS_LEAST", 1)
    async with start as rig:
        rig.bind()
        failure(await rig.call("Kept.fail", target=on(0)))
        for name in "abcdefghi":  # One more than it has slots.
            value(await rig.call("Kept.pid", target=on(0, object_id=name)))
        await until(lambda: len(rig.boxes._runner._homes) == 8)
        assert value(await rig.call("Kept.report", target=on(1))) == [True, True]
