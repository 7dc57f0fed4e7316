"""Constructing or restoring an object has a limit of its own, apart from its method's timeout."""

import asyncio
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

import stoker
from stoker.errors import ConfigError
from stoker.protocol.outcomes import Retry
from stoker.protocol.steps import Discard, Target
from stoker.sandbox.node import inline_sandboxes, open_sandboxes
from stoker.workflow.tooling import restore_limit_s
from tests.sandbox.leaky_app import app
from tests.sandbox.rig import BOX, doomed, failure, on, pids_in, sandboxes, step, until, value

APP = str(Path(__file__).with_name("leaky_app.py"))


def inline(ctx):
    return inline_sandboxes(ctx, app)


async def saved_with_a_gate(rig, box, gate):
    """The target of a call that must restore the object first."""
    rig.bind()
    first = await rig.call(f"{box}.set_gate", {"gate": str(gate)}, target=on(1))
    rig.boxes.discard(Discard(BOX, "s", ["o"]))
    return on(2, first, send_state=True)


@pytest.mark.parametrize(
    ("make", "box"), [(open_sandboxes, "Slow"), (open_sandboxes, "SharedSlow"), (inline, "Slow")]
)
async def test_a_restore_may_take_longer_than_the_methods_timeout(make, box, tmp_path):
    async with sandboxes(make, APP) as rig:
        target = await saved_with_a_gate(rig, box, gate := tmp_path / "gate")
        answer = rig.call(f"{box}.set_gate", {"gate": ""}, target=target, timeout_s=20)
        await pids_in(f"{gate}.restoring")
        ((timer, _),) = rig.boxes._due.values()
        assert timer.when() > asyncio.get_running_loop().time() + 40
        gate.touch()
        value(await answer)


@pytest.mark.parametrize("box", ["Slow", "SharedSlow"])
async def test_the_timeout_starts_after_the_restore_even_if_the_method_blocks(box, tmp_path):
    async with sandboxes(app=APP) as rig:
        target = await saved_with_a_gate(rig, box, tmp_path)
        result = await rig.call(f"{box}.block", target=target, timeout_s=0.1)
        assert failure(result).message == f"{box}.block ran for more than 0.1 s"


async def test_a_restore_that_hangs_fails_its_call_and_names_its_limit(tmp_path):
    async with sandboxes(app=APP) as rig:
        rig.bind()
        first = await rig.call("Slow.set_gate", {"gate": str(tmp_path / "never")}, target=on(1))
        target = on(1, first, send_state=True, object_id="another")
        result = await rig.call("Impatient.block", target=target)
        assert failure(result).kind == "Timeout"
        assert "restoring" in failure(result).message
        assert "restore_timeout of 0.3 s" in failure(result).message
        assert result.retry is not Retry.NEVER
        if (began := tmp_path / "never.restoring").exists():
            assert all(map(doomed, map(int, began.read_text().split())))


def test_a_restore_always_has_a_limit_and_by_default_no_less_than_the_call():
    limits = [restore_limit_s(None, timeout_s) for timeout_s in (2, 3600, None)]
    assert limits == [120, 3600, 600]
    assert restore_limit_s(5, 3600) == 5


async def test_a_dropped_objects_finalizers_run_before_its_worker_is_killed(tmp_path):
    async with sandboxes(app=APP) as rig:
        rig.bind()
        folder = value(await rig.call("Slow.set_gate", {"gate": ""}, target=on(1)))
        assert os.path.isdir(folder)  # noqa: ASYNC240
        rig.boxes.discard(Discard(BOX, "s", ["o"]))
        await until(lambda: not os.path.exists(folder))


def test_what_cannot_share_a_worker_is_refused():
    async def waits() -> None: ...
    def blocks() -> None: ...

    with pytest.raises(ConfigError, match="plain `def`"):
        stoker.App("a").tool(shared=True)(blocks)
    with pytest.raises(ConfigError, match="isolated"):
        stoker.App("a").tool(shared=True, isolated=True)(waits)
    with pytest.raises(ConfigError, match="plain `def`"):
        stoker.App("a").stateful(shared=True)(type("Box", (), {"method": lambda self: None}))


PLAIN = """
import asyncio, os, time, stoker
app = stoker.App("plain")

@app.stateful
class Saver:
    def snapshot(self):
        with open(self.gate + ".saving", "w") as file: print(os.getpid(), file=file)
        while not os.path.exists(self.gate): time.sleep(0.01)
        return b""
    def restore(self, saved): ...
    def set_gate(self, gate: str) -> None: self.gate = gate

@app.stateful
class Looper:
    def __init__(self): asyncio.get_running_loop()
    def snapshot(self): return b"saved"
    def restore(self, saved): asyncio.get_running_loop()
    def one(self) -> int: return 1
"""


@pytest.fixture
def plain(tmp_path):
    (path := tmp_path / "plain_app.py").write_text(PLAIN)
    return str(path)


async def test_saving_an_object_is_not_part_of_a_timeout(plain, tmp_path):
    async with sandboxes(app=plain) as rig:
        rig.bind()
        answer = rig.call(
            "Saver.set_gate", {"gate": f"{tmp_path}/gate"}, target=on(1), timeout_s=50
        )
        await pids_in(tmp_path / "gate.saving")
        now = asyncio.get_running_loop().time
        await until(lambda: all(t.when() > now() + 55 for t, _ in rig.boxes._due.values()), 40)
        rig.time_out()
        assert "saving the object of Saver.set_gate" in failure(await answer).message


async def test_an_old_session_s_plain_class_is_still_made_on_the_loop(plain):
    async with sandboxes(app=plain) as rig:
        rig.bind()
        run = step("Looper.one", target=Target("o", 1, 1, b"{}", "old", b"saved"))
        assert value(await rig.start(replace(run, work=replace(run.work, rules=2)))) == 1
