"""Workers are copies of a process that has imported the app, and must not suffer for it."""

import asyncio
import os
import textwrap

import pytest

from stoker.errors import ConfigError
from stoker.sandbox.node import open_sandboxes
from stoker.sandbox.pool import spawner
from stoker.sandbox.worker.forker_main import NICENESS
from tests.sandbox.rig import Rig, on, sandboxes, until, value

WORKERS = 6
APP = """
import os, pathlib, stoker
HERE = pathlib.Path(__file__).parent
import slow_library
{at_import}
with open(HERE / "app.imports", "a") as log:
    log.write("x")
app = stoker.App("forked")
@app.stateful
class Box:
    def snapshot(self): return b""
    def restore(self, saved): ...
    def get(self) -> str:
        return str({expression})
"""
LIBRARY = """
import pathlib, time
with open(pathlib.Path(__file__).parent / "library.imports", "a") as log:
    log.write("x")
time.sleep(0.05)
"""


async def ask_workers(folder, at_import, expression):
    """What each of several workers makes of the expression, and how often things were imported."""
    (folder / "slow_library.py").write_text(LIBRARY)
    source = APP.format(at_import=textwrap.dedent(at_import), expression=expression)
    (folder / "forked.py").write_text(source)
    async with sandboxes(app=str(folder / "forked.py")) as rig:
        rig.bind()
        targets = [on(1, object_id=str(n)) for n in range(WORKERS)]
        calls = [rig.call("Box.get", target=target, timeout_s=60) for target in targets]
        said = [value(await each) for each in calls]
    return said, *(len((folder / f"{name}.imports").read_text()) for name in ("app", "library"))


@pytest.mark.parametrize(
    "at_import",
    [
        "",
        "import logging; logging.basicConfig(filename=HERE / 'log')",
        "import concurrent.futures as f; POOL = f.ThreadPoolExecutor()",
        "import subprocess; subprocess.run('true'); os.system('true')",
        "import numpy; numpy.ones((500, 500)) @ numpy.ones((500, 500))",
        "knot = [open(__file__)]; knot.append(knot); del knot",
    ],
)
async def test_an_app_is_imported_once_for_all_workers(at_import, tmp_path):
    pids, app_imports, _ = await ask_workers(tmp_path, at_import, "os.getpid()")
    assert (len(set(pids)), app_imports) == (WORKERS, 1)


async def test_a_worker_runs_at_a_lower_priority_than_its_node(tmp_path):
    said, *_ = await ask_workers(tmp_path, "", "os.nice(0)")
    assert said == [str(min(os.nice(0) + NICENESS, 19))] * WORKERS


HAZARDS = {
    "a file": ("FILE = open(__file__, 'rb', buffering=0)", "FILE.read(7) == b'\\nimport'"),
    "a connection": (
        "import socket; A, B = socket.socketpair(); A.send(b'mine'); B.setblocking(False)",
        "B.recv(9) == b'mine'",
    ),
    "a database": (
        "import sqlite3; DB, OWNER = sqlite3.connect(HERE / 'db'), os.getpid()",
        "OWNER == os.getpid()",
    ),
    "a pool that has worked": (
        "import concurrent.futures as f; POOL = f.ThreadPoolExecutor(1); POOL.submit(int).result()",
        "POOL.submit(bool, 1).result(30)",
    ),
    "a raw thread": (
        """
        import _thread, queue
        ASK, ANSWER = queue.Queue(), queue.Queue()
        _thread.start_new_thread(lambda: ANSWER.put(ASK.get()), ())
        """,
        "ASK.put(True) or ANSWER.get(timeout=30)",
    ),
    "a process": (
        "import psutil, subprocess; HELPER = subprocess.Popen(['sleep', '600'])",
        "psutil.Process(HELPER.pid).ppid() == os.getpid()",
    ),
    "a lock": ("import multiprocessing; LOCK = multiprocessing.Lock()", "LOCK.acquire(False)"),
}


@pytest.mark.parametrize("hazard", HAZARDS)
async def test_each_worker_makes_for_itself_what_cannot_be_shared(hazard, tmp_path, capfd):
    said, _, library_imports = await ask_workers(tmp_path, *HAZARDS[hazard])
    assert said == ["True"] * WORKERS
    assert library_imports == 2, "what came before it is still shared"
    assert "which workers cannot share" in capfd.readouterr().err


@pytest.mark.parametrize(
    ("at_import", "expression", "kinds"),
    [
        ("import random", "random.random()", WORKERS),
        ("import random; R = random.Random()", "R.random()", WORKERS),
        ("import random; R = random.Random(7)", "R.random()", 6),
        ("import numpy.random", "numpy.random.random()", WORKERS),
        ("import numpy; R = numpy.random.default_rng()", "R.random()", WORKERS),
        ("import gc, numpy; R = numpy.random.default_rng(); gc.freeze()", "R.random()", WORKERS),
        ("import numpy; R = numpy.random.default_rng(7)", "R.random()", 6),
        ("import numpy; numpy.random.seed(7)", "numpy.random.random()", 6),
    ],
)
async def test_workers_never_draw_alike(at_import, expression, kinds, tmp_path):
    said, *_ = await ask_workers(tmp_path, at_import, expression)
    assert len(set(said)) == kinds


@pytest.mark.parametrize(
    ("source", "why"),
    [("\nimport no_such_module", r"bad\.py, line 2"), ("import os; os._exit(7)", "code 7")],
)
async def test_a_failed_import_is_explained(source, why, tmp_path):
    (tmp_path / "bad.py").write_text(source)
    rig = Rig(open_sandboxes, str(tmp_path / "bad.py"), 1)
    with pytest.raises(ConfigError, match=why):
        await rig.boxes.run(rig)


async def test_a_node_can_stop_while_the_import_hangs(tmp_path):
    began = tmp_path / "began"
    (app := tmp_path / "hangs.py").write_text(
        f"import time; open({str(began)!r}, 'w').close(); time.sleep(600)"
    )
    rig = Rig(open_sandboxes, str(app), 1)
    running = asyncio.create_task(rig.boxes.run(rig))
    await until(began.exists)
    running.cancel()
    await until(running.done)


async def test_a_worker_that_never_starts_is_given_up(tmp_path, monkeypatch, caplog):
    hang = tmp_path / "hang"
    (app := tmp_path / "hangs.py").write_text(f"""
import os, time
from tests.sandbox.tools_app import app
FILE = open(__file__)
if os.path.exists({str(hang)!r}):
    time.sleep(600)
""")
    async with sandboxes(app=str(app)) as rig:
        await rig.until_no_worker_is_starting()
        hang.touch()
        monkeypatch.setattr(spawner, "START_LEAST_S", 0.5)
        await rig.call("crash", {"how": "exit"})
        answer = rig.call("echo", {"text": "at last"})
        await until(lambda: "still loading the app" in caplog.text)
        hang.unlink()
        assert value(await answer) == "at last"
