"""A sandbox runs the release that it started with, or refuses. It never mixes in another."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from stoker.errors import ConfigError
from stoker.protocol.outcomes import Retry
from stoker.sandbox.killing import watchdog
from stoker.sandbox.pool.crew import SPARES
from tests.sandbox.rig import (
    alive,
    failure,
    forker_of,
    kill_forker_and_all_workers,
    on,
    sandboxes,
    step,
    until,
    value,
)
from tests.sandbox.test_workers import until_settled

APP = """
import importlib, os, runpy, sys, time, stoker
time.sleep(0.05)
import connection
import early
app = stoker.App("shop")

@app.stateful
class Till:
    def snapshot(self): return b""
    def restore(self, saved): ...

    def editions(self) -> list[int]:
        import late
        from package import inner
        from namespace.deeper import module
        return [*self.loaded(), late.EDITION, inner.EDITION, module.EDITION]

    def loaded(self) -> list[int]:
        return [{edition}, early.EDITION]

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


def assert_refused(result, path):
    refusal = failure(result)
    assert refusal.kind == "ImportError" and f"{path} has changed" in refusal.message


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
        method, count = ("Till.loaded", 2) if deploy == "copied over" else ("Till.editions", 5)
        for number in range(WORKERS):
            said = await settled(rig, method, target=on(1, object_id=str(number)))
            assert value(said) == [1] * count
        if deploy == "copied over":
            assert_refused(await evaluate(rig, "__import__('late').EDITION"), old / "late.py")


BY_PATH = (
    "(spec := importlib.util.spec_from_file_location('it', '{0}/late.py'))"
    ".loader.exec_module(it := importlib.util.module_from_spec(spec)) or it.EDITION"
)
BY_A_NEW_FOLDER = "sys.path.insert(0, '{0}/package') or __import__('inner').EDITION"


@pytest.mark.parametrize("writer", ["a deploy", "a tool", "a tool's program"])
async def test_a_module_that_has_changed_is_refused_whoever_wrote_it(writer, tmp_path):
    imports = [
        ("late.py", "__import__('late').EDITION"),
        ("late.py", BY_PATH),
        ("package/inner.py", "__import__('package.inner').inner.EDITION"),
        ("package/inner.py", BY_A_NEW_FOLDER),
        ("early.py", "importlib.reload(early).EDITION"),
    ]
    release(tmp_path, 1)
    write(tmp_path / "generate", "".join(f"echo EDITION = 2 > {tmp_path / n}\n" for n in MODULES))
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        if writer == "a deploy":
            release(tmp_path, 2)
        elif writer == "a tool":
            for name in MODULES:
                value(await evaluate(rig, f"open('{tmp_path / name}', 'w').write('EDITION = 2')"))
        else:
            assert value(await evaluate(rig, f"os.system('sh {tmp_path}/generate')")) == 0
        for name, how in imports:
            assert_refused(await evaluate(rig, how.format(tmp_path)), tmp_path / name)
        assert value(await evaluate(rig, "__import__('inspect').getsource(early)"))[10] == "1"
        release(tmp_path, 1)
        assert value(await evaluate(rig, imports[0][1])) == 1


async def test_an_older_session_parks_instead(tmp_path):
    release(tmp_path, 1)
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        write(late := tmp_path / "late.py", "EDITION = 22")
        run = step("evaluate", {"expression": "__import__('late').EDITION"})
        result = await rig.start(replace(run, work=replace(run.work, rules=3)))
        assert result.retry is Retry.PARK and f"{late} has changed" in failure(result).message


async def test_a_tool_can_run_code_that_it_generates(tmp_path):
    release(folder := tmp_path / "app", 1)
    async with sandboxes(app=str(folder / "shop.py")) as rig:
        for edition in (22, 333):
            for path in (tmp_path / "late.py", folder / "late.py", folder / f"new{edition}.py"):
                value(await evaluate(rig, f"open('{path}', 'w').write('EDITION = {edition}')"))
            for how in (
                BY_PATH.format(tmp_path),
                f"runpy.run_path('{folder}/late.py')['EDITION']",
                f"importlib.invalidate_caches() or __import__('new{edition}').EDITION",
            ):
                assert value(await evaluate(rig, how)) == edition


@pytest.mark.parametrize("how", ["open({!r}, 'w').write('N = 22')", "os.system('echo N=22 > {}')"])
async def test_an_import_can_generate_its_own_modules(how, tmp_path):
    write(made := tmp_path / "made.py", "N = 1")
    release(tmp_path, 1, f"import os\n{how.format(str(made))}\nimport made")
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        assert value(await evaluate(rig, "connection.made.N")) == 22


READS_DATA = """
import pathlib
FILE = open(__file__)
DATA = (pathlib.Path(__file__).parent / "texts/edition.txt").read_text()
"""


@pytest.mark.parametrize("deployed", [True, False])
async def test_an_import_that_reads_changed_data_starts_no_worker(deployed, tmp_path):
    release(tmp_path, 1, READS_DATA)
    write(data := tmp_path / "texts/edition.txt", "1")
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        await rig.until_no_worker_is_starting()
        worker = value(await evaluate(rig, "os.getpid()"))
        write(data, "22")
        if deployed:
            release(tmp_path, 22, READS_DATA)
        await kill_forker_and_all_workers(worker)
        await until(lambda: str(data) in rig.ctx.warnings.get("import", ""), 20)
        write(data, "1")
        assert value(await evaluate(rig, "connection.DATA")) == "1"


FOUND_BY_A_HOOK = """
import importlib.util, sys
class Finder:
    def find_spec(name, path, target=None):
        if name == "elsewhere":
            return importlib.util.spec_from_file_location(name, "{}/elsewhere/__init__.py")
sys.meta_path.append(Finder)
import elsewhere
"""


@pytest.mark.parametrize("setup", ["import sys; sys.path.insert(0, '{}')", FOUND_BY_A_HOOK])
async def test_code_outside_the_app_s_folder_is_part_of_the_release(setup, tmp_path):
    write(tmp_path / "lib/elsewhere/__init__.py", "")
    write(module := tmp_path / "lib/elsewhere/lazy.py", "EDITION = 1")
    release(tmp_path / "app", 1, setup.format(tmp_path / "lib"))
    async with sandboxes(app=str(tmp_path / "app/shop.py")) as rig:
        write(module, "EDITION = 22")
        assert_refused(await evaluate(rig, "__import__('elsewhere.lazy').lazy.EDITION"), module)


async def test_a_package_keeps_the_modules_that_it_had(tmp_path):
    release(tmp_path, 1, "import package, pkgutil")
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        (tmp_path / "package/inner.py").unlink()
        write(tmp_path / "late/__init__.py", "EDITION = 22")
        listed = "[m.name for m in connection.pkgutil.iter_modules(connection.package.__path__)]"
        assert value(await evaluate(rig, listed)) == ["inner"]
        write(added := tmp_path / "package/added.py", "")
        assert_refused(await evaluate(rig, f"importlib.invalidate_caches() or {listed}"), added)
        assert value(await evaluate(rig, "__import__('late').EDITION")) == 1


DOUBLING_HOOK = """
import sys
from importlib.machinery import FileFinder, SourceFileLoader
class Doubling(SourceFileLoader):
    def exec_module(self, module):
        super().exec_module(module)
        module.EDITION *= 2
sys.path_hooks.insert(0, FileFinder.path_hook((Doubling, [".py"])))
import package
"""


@pytest.mark.parametrize("deploy", ["none", "copied over", "deleted"])
async def test_an_app_s_own_loader_is_used(deploy, tmp_path):
    release(folder := tmp_path / "app", 1, DOUBLING_HOOK)
    async with sandboxes(app=str(folder / "shop.py")) as rig:
        if deploy == "deleted":
            shutil.rmtree(folder)
        elif deploy == "copied over":
            release(folder, 22)
        said = await evaluate(rig, "__import__('package.inner').inner.EDITION")
        if deploy == "copied over":
            assert_refused(said, folder / "package/inner.py")
        else:
            assert value(said) == 2


@pytest.fixture
def installed(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONUSERBASE", str(tmp_path / "user"))
    folder = tmp_path / "user/lib/python{}.{}/site-packages".format(*sys.version_info)
    monkeypatch.setenv("PYTHONPATH", str(folder))
    return folder


async def test_a_library_is_never_half_upgraded(tmp_path, installed):
    names = ["library/__init__.py", "library/lazy.py", "space/core.py"]
    for name in names:
        write(installed / name, "EDITION = 1")
    release(tmp_path / "app", 1, "import library, space.core")
    async with sandboxes(app=str(tmp_path / "app/shop.py")) as rig:
        for name in (*names, "added.py", "space/more/__init__.py"):
            write(installed / name, "EDITION = 22")
        await lose_every_process(rig)
        assert_refused(await evaluate(rig, "__import__('library.lazy')"), installed / names[1])
        for name, edition in {"library": 1, "added": 22, "space.more": 22}.items():
            said = await evaluate(rig, f"importlib.import_module({name!r}).EDITION")
            assert value(said) == edition


async def test_a_library_whose_files_have_only_new_metadata_is_imported(tmp_path, installed):
    write(installed / "library/__init__.py", "")
    write(installed / "library/lazy.py", "from . import _core")
    compiled = shutil.copy(sys.modules["msgspec._core"].__file__, installed / "library")
    release(tmp_path / "app", 1, "import library")
    async with sandboxes(app=str(tmp_path / "app/shop.py")) as rig:
        for path in (installed / "library/lazy.py", Path(compiled)):
            os.utime(path)
        assert value(await evaluate(rig, "__import__('library.lazy').__name__")) == "library"


async def test_a_tool_that_limits_the_size_of_its_files_can_import(tmp_path, installed):
    write(installed / "library.py", "EDITION = 1")
    release(tmp_path / "app", 1, "from resource import RLIMIT_FSIZE, setrlimit")
    async with sandboxes(app=str(tmp_path / "app/shop.py")) as rig:
        how = (
            "connection.setrlimit(connection.RLIMIT_FSIZE, (9, 9)) or __import__('library').EDITION"
        )
        assert value(await evaluate(rig, how)) == 1


@pytest.mark.parametrize("named", ["shop", "{}/shop.py"])
async def test_a_forker_is_replaced_once_the_working_directory_is_gone(
    named, tmp_path, monkeypatch
):
    release(folder := tmp_path / "app", 1)
    monkeypatch.chdir(folder)
    async with sandboxes(app=named.format(folder)) as rig:
        shutil.rmtree(folder)
        await lose_every_process(rig)
        assert value(await evaluate(rig, "__import__('late').EDITION")) == 1


STARTER = """
import subprocess, stoker
app = stoker.App("starter")
@app.tool(shared=True)
async def echo() -> str:
    return subprocess.check_output(["echo", "-n", "hi"], text=True)
@app.stateful
class Shell:
    def echo(self) -> str:
        return subprocess.check_output(["echo", "-n", "hi"], text=True)
"""


async def test_tools_start_programs_once_the_node_s_interpreter_is_gone(tmp_path, monkeypatch):
    environment = Path(sys.prefix)
    (link := tmp_path / "environment").symlink_to(environment)
    monkeypatch.setattr(
        sys, "executable", str(link / Path(sys.executable).relative_to(environment))
    )
    write(app := tmp_path / "app/starter.py", STARTER)
    async with sandboxes(app=str(app)) as rig:
        rig.bind()
        assert value(await rig.call("Shell.echo", target=on(1))) == "hi"
        await rig.until_no_worker_is_starting()
        link.unlink()
        assert value(await rig.call("echo")) == "hi"
        assert value(await rig.call("Shell.echo", target=on(1, object_id="next"))) == "hi"


OWN_HANDLER = """
import logging
class Shipper(logging.StreamHandler):
    def __init__(self):
        {}.__init__(self)
    def emit(self, record):
        self.sent = self.format(record)
class Fields(logging.Formatter):
    def format(self, record):
        return dict(said=record.getMessage())
(shipper := Shipper()).setFormatter(Fields())
(log := logging.Logger("own")).addHandler(shipper)
"""


@pytest.mark.parametrize("base", ["logging.Handler", "logging.StreamHandler"])
async def test_a_handler_may_format_to_a_dict_and_have_no_stream(base, tmp_path):
    release(tmp_path, 1, OWN_HANDLER.format(base))
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        said = await evaluate(rig, "connection.log.error('hi') or connection.shipper.sent")
        assert value(said) == {"said": "hi"}


@pytest.mark.parametrize("same_size", [True, False])
async def test_compiled_code_that_has_been_replaced_is_refused(tmp_path, same_size):
    compiled = Path(sys.modules["msgspec._core"].__file__)
    release(tmp_path, 1)
    shutil.copy(compiled, tmp_path / "package")
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        with (tmp_path / "package" / compiled.name).open("r+b") as file:
            code = file.read()
            file.seek(code.index(b"GNU\0") + 4 if same_size else len(code))  # The build's id.
            file.write(b"another build")
        refused = failure(await evaluate(rig, "__import__('package._core').__name__"))
        assert "Restart the node" in refused.message


async def test_a_file_in_the_working_directory_replaces_no_module(tmp_path, monkeypatch):
    release(tmp_path / "app", 1)
    for name in ("secrets", "psutil"):
        write(tmp_path / f"{name}.py", "raise SystemExit")
    monkeypatch.chdir(tmp_path)
    async with sandboxes(app=str(tmp_path / "app/shop.py")) as rig:
        assert value(await evaluate(rig, "len(__import__('secrets').token_hex(2))")) == 4


@pytest.mark.parametrize("lost", ["the forker", "its standby", "the lease watchdog"])
async def test_a_node_whose_environment_is_gone_survives_the_loss_of(lost, tmp_path, monkeypatch):
    (link := tmp_path / "environment").symlink_to(sys.prefix)
    monkeypatch.setattr(sys, "executable", str(link / Path(sys.executable).relative_to(sys.prefix)))
    (package := tmp_path / "package").symlink_to(watchdog._PACKAGE)
    monkeypatch.setattr(watchdog, "_PACKAGE", package)
    async with sandboxes() as rig:
        rig.bind()
        forker = forker_of(value(await rig.call("pid")))
        await rig.call("Counter.add", target=on(1))
        link.unlink()
        package.unlink()
        burning = psutil.Process(rig.boxes._runner._spawner._watchdog._process.pid)
        victim = {
            "the forker": forker,
            "its standby": forker.parent(),
            "the lease watchdog": burning,
        }[lost]
        victim.kill()
        await until(lambda: not alive(victim.pid))
        for number in range(3 * SPARES):  # Each needs a new worker.
            run = step("Counter.add", target=on(1, object_id=str(number)))
            assert value(await until_settled(rig, run)) == 1
        assert rig.boxes.serving and "import" not in rig.ctx.warnings


async def test_it_exits_and_says_why_if_it_loses_the_forker_and_its_standby(tmp_path, monkeypatch):
    (link := tmp_path / "environment").symlink_to(sys.prefix)
    monkeypatch.setattr(sys, "executable", str(link / Path(sys.executable).relative_to(sys.prefix)))
    with pytest.raises(ExceptionGroup) as ended:
        async with sandboxes() as rig:
            worker = value(await rig.call("pid"))
            link.unlink()
            await kill_forker_and_all_workers(worker)
            await asyncio.sleep(30)
    assert ended.group_contains(ConfigError, match="environment/bin/python.* has been deleted")


CART = """
import stoker
app = stoker.App("cart")
RATES = [{rate}]
@app.stateful(shared={shared})
class Cart:
    fee = 0
    {more}
    def __init__(self):
        self.rates = list(RATES)
    async def read(self) -> list[int]:
        return [self.fee, *self.rates]
"""


@pytest.mark.parametrize("shared", [False, True])
async def test_an_object_made_between_a_copy_and_the_restart_sees_the_deploy(shared, tmp_path):
    write(app := tmp_path / "cart.py", CART.format(shared=shared, rate=1, more=""))
    async with sandboxes(app=str(app)) as rig:
        write(app, CART.format(shared=shared, rate=2, more="fee = 5"))
        rig.bind()
        for number in range(WORKERS):
            made = await settled(rig, "Cart.read", target=on(1, object_id=str(number)))
            assert value(made) == [0, 1]
    async with sandboxes(app=str(app)) as rig:
        rig.bind()
        assert value(await settled(rig, "Cart.read", target=on(2, made, send_state=True))) == [5, 1]
