"""Open bugs of objects whose `__init__` imports a module."""

import sysconfig
from pathlib import Path

import pytest

from tests.sandbox.rig import on, sandboxes, value
from tests.sandbox.test_deploys import settled

CART = """
import os, stoker
app = stoker.App("cart")
@app.stateful({options})
class Cart:
    def __init__(self):
        import {module}
        {more}
    async def read(self) -> int | str | None: return {answer}
"""


async def read_cart(folder, order, saved, more="", **parts):
    (app := folder / "cart.py").write_text(CART.format(more=more, **parts))
    async with sandboxes(app=str(app)) as rig:
        rig.bind()
        target = on(order, saved, send_state=saved is not None)
        return await settled(rig, "Cart.read", target=target)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each trial imports the library")
async def test_a_new_constant_does_not_wait_for_a_library_that_init_imports(tmp_path, monkeypatch):
    base = {"userbase": str(tmp_path / "user")}
    (installed := Path(sysconfig.get_path("purelib", "posix_user", base))).mkdir(parents=True)
    monkeypatch.setenv("PYTHONUSERBASE", base["userbase"])
    (folder := tmp_path / "app").mkdir()
    module = f"sys; sys.path.append({str(installed)!r}); import large"
    parts = {"module": module, "answer": "getattr(self, 'fee', 0)"}
    (installed / "large.py").touch()
    made = await read_cart(folder, 1, None, options="", **parts)
    (installed / "large.py").write_text("import time; time.sleep(600)  # as on a crowded node")
    result = await read_cart(folder, 2, made, "self.fee = 5", options="restore_timeout=3", **parts)
    assert value(result) == 5


NOT_REPEATED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it records no import")


@pytest.mark.parametrize("shared", [False, pytest.param(True, marks=NOT_REPEATED)])
async def test_a_restore_has_the_variables_of_a_module_that_init_imports(tmp_path, shared):
    (tmp_path / "region.py").write_text("import os; os.environ['CART_REGION'] = 'eu'")
    parts = {"module": "region", "answer": "os.getenv('CART_REGION')"}
    made = await read_cart(tmp_path, 1, None, options=f"shared={shared}", **parts)
    restored = await read_cart(tmp_path, 2, made, options=f"shared={shared}", **parts)
    assert (value(made), value(restored)) == ("eu", "eu")
