"""A sandbox runs the code that it started with, whole, whatever is copied over it."""

import shutil
import sys
from pathlib import Path

import pytest

from stoker.protocol.outcomes import Retry
from tests.sandbox.rig import failure, kill_forker_and_all_workers, on, sandboxes, value

APP = """
import importlib, os, runpy, sys, time, stoker
time.sleep(0.05)
import connection
import early
app = stoker.App("shop")

@app.stateful
class Till:
    def editions(self) -> list[int]:
        import late
        from package import inner
        from namespace.deeper import module
        return [{edition}, early.EDITION, late.EDITION, inner.EDITION, module.EDITION]

@app.tool
def evaluate(expression: str) -> object:
    return eval(expression)
"""
MODULES = ["early.py", "late.py", "package/inner.py", "namespace/deeper/module.py"]
WORKERS = 8


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def release(folder, edition, connection=""):
    write(folder / "shop.py", APP.format(edition=edition))
    write(folder / "connection.py", connection)
    write(folder / "package/__init__.py", "")
    for name in MODULES:
        write(folder / name, f"EDITION = {edition}")


async def settled(rig, *args, **options):
    while (result := await rig.call(*args, **options)).retry is Retry.FREE:
        pass
    return result


async def evaluate(rig, expression):
    return await settled(rig, "evaluate", {"expression": expression})


async def lose_every_process(rig):
    await kill_forker_and_all_workers(value(await evaluate(rig, "os.getpid()")))


@pytest.mark.parametrize("deploy", ["copied over", "deleted", "linked"])
@pytest.mark.parametrize("fault", ["none", "an import that is not shared", "a lost forker"])
async def test_new_workers_run_the_old_release(deploy, fault, tmp_path):
    connection = "FILE = open(os.__file__)" if "not shared" in fault else ""
    release(old := tmp_path / "old", 1, f"import os\n{connection}")
    (current := tmp_path / "current").symlink_to(old)
    async with sandboxes(app=str(current / "shop.py")) as rig:
        if deploy == "copied over":
            release(old, 22)
        else:
            shutil.rmtree(old)
        if deploy == "linked":
            release(tmp_path / "new", 22)
            current.unlink()
            current.symlink_to(tmp_path / "new")
        if fault == "a lost forker":
            await lose_every_process(rig)
        rig.bind()
        for number in range(WORKERS):
            said = await settled(rig, "Till.editions", target=on(1, object_id=str(number)))
            assert value(said) == [1] * 5


@pytest.mark.parametrize(
    "how",
    [
        "importlib.reload(sys.modules['early']).EDITION",
        "runpy.run_path('{}/late.py')['EDITION']",
        "sys.path.insert(0, '{}/package') or __import__('inner').EDITION",
        "importlib.invalidate_caches() or __import__('generated').EDITION",
    ],
)
async def test_a_tool_can_run_code_that_has_been_edited_for_it(how, tmp_path):
    release(tmp_path, 1)
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        for name in (*MODULES, "generated.py"):
            write(tmp_path / name, "EDITION = 22")
        assert value(await evaluate(rig, how.format(tmp_path))) == 22


async def test_a_library_is_never_half_upgraded(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONUSERBASE", str(tmp_path / "user"))
    installed = tmp_path / "user/lib/python{}.{}/site-packages".format(*sys.version_info)
    monkeypatch.setenv("PYTHONPATH", str(installed))
    names = ["library/__init__.py", "library/lazy.py"]
    for name in names:
        write(installed / name, "EDITION = 1")
    release(tmp_path / "app", 1, "import library")
    async with sandboxes(app=str(tmp_path / "app/shop.py")) as rig:
        for name in (*names, "added.py"):
            write(installed / name, "EDITION = 22")
        await lose_every_process(rig)
        assert value(await evaluate(rig, "__import__('library').EDITION")) == 1
        assert value(await evaluate(rig, "__import__('added').EDITION")) == 22
        refused = failure(await evaluate(rig, "__import__('library.lazy').lazy.EDITION"))
        assert "Restart the node" in refused.message


async def test_compiled_code_that_has_been_replaced_is_refused(tmp_path):
    compiled = Path(sys.modules["msgspec._core"].__file__)
    release(tmp_path, 1)
    shutil.copy(compiled, tmp_path / "package")
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        shutil.copy(compiled, tmp_path / "package")
        refused = failure(await evaluate(rig, "__import__('package._core').__name__"))
        assert "Restart the node" in refused.message


async def test_a_file_in_the_working_directory_replaces_no_module(tmp_path, monkeypatch):
    release(tmp_path / "app", 1)
    for name in ("secrets", "psutil"):
        write(tmp_path / f"{name}.py", "raise SystemExit")
    monkeypatch.chdir(tmp_path)
    async with sandboxes(app=str(tmp_path / "app/shop.py")) as rig:
        assert value(await evaluate(rig, "len(__import__('secrets').token_hex(2))")) == 4
