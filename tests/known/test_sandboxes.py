"""Known faults of sandboxes. One that needs a freezer is in sandbox/test_paused_holder.py."""

import pytest

from tests.sandbox.rig import on, sandboxes, value
from tests.sandbox.test_deploys import evaluate, release
from tests.sandbox.test_forking import ask_workers

APP = """
import pathlib, stoker
FILE = open(__file__)
PRICE = pathlib.Path(__file__).with_name("price.txt").read_text()
app = stoker.App("shop")

@app.stateful
class Till:
    def price(self) -> str:
        return PRICE
"""


@pytest.mark.xfail(strict=True, reason="a node copies its release's code, but not its data files")
async def test_an_import_that_each_worker_runs_reads_the_data_of_the_old_release(tmp_path):
    (tmp_path / "shop.py").write_text(APP)
    (tmp_path / "price.txt").write_text("old")
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        (tmp_path / "price.txt").write_text("new")
        rig.bind()
        calls = [rig.call("Till.price", target=on(1, object_id=str(n))) for n in range(8)]
        said = {value(await call) for call in calls}
    assert said == {"old"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a release")
async def test_a_call_imports_what_a_program_of_an_earlier_call_has_written(tmp_path):
    release(tmp_path, 1)
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        (tmp_path / "generate").write_text(f"echo EDITION = 22 > {tmp_path}/late.py")
        await evaluate(rig, f"os.system('sh {tmp_path}/generate')")
        said = value(await evaluate(rig, "__import__('late').EDITION"))
    assert said == 22


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that draw is not noticed")
async def test_tenants_do_not_share_a_name_that_the_import_takes_from_random(tmp_path):
    said, *_ = await ask_workers(tmp_path, "import random; NAME = random.random()", "NAME", "ab")
    assert len(set(said)) > 1
