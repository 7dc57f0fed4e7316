"""A plain class never has the app's import run again for each call."""

import socket
import textwrap

import msgspec
import pytest

from stoker.errors import ConfigError
from stoker.protocol.outcomes import Retry
from stoker.sandbox.tenancy import check_import
from tests.sandbox.rig import failure, on, sandboxes, step, value
from tests.sandbox.test_plain_objects import series
from tests.workflow.test_objects_on_workers import settled

APP = """
import os, pathlib, sys, tempfile, stoker
HERE = pathlib.Path(__file__).parent
sys.path.append(str(HERE / "site-packages"))
{at_import}
MARKS = pathlib.Path(tempfile.mkdtemp(dir=HERE)) / "marks"
SEEN = []
app = stoker.App("imported")
def mark():
    {in_call}
    with MARKS.open("a") as file:
        file.write("x")
    return len(MARKS.read_text()), os.getpid()
@app.tool
def add(): return mark()
@app.stateful
class Plain:
    def add(self): return mark()
    def leak(self): SEEN.append(1)
@app.stateful(shared=True)
class Shared:
    async def add(self): return mark()
"""
LIBRARY = """
import queue, threading
_asked = queue.Queue()
def _serve():
    while True:
        _asked.get().set()
def ask():
    _asked.put(answered := threading.Event())
    assert answered.wait(30)
def start():
    _asked.__init__()
    threading.Thread(target=_serve, name="courier", daemon=True).start()
start()
"""


def write_app(folder, at_import, in_call="pass"):
    (folder / "site-packages").mkdir()
    (folder / "site-packages" / "threaded.py").write_text(LIBRARY)
    source = APP.format(at_import=textwrap.dedent(at_import), in_call=in_call)
    (app := folder / "imported.py").write_text(source)
    return str(app)


async def counts_and_processes(rig, name):
    counts, pids = zip(*map(value, await series(rig, name, 3)), strict=True)
    return counts, len(set(pids))


UNCOPYABLE = {
    "a.db": "import sqlite3; DB = sqlite3.connect(HERE / 'a.db')",
    "an open socket": "import socket; PAIR = socket.socketpair()",
    "the process sleep": "import subprocess; HELPER = subprocess.Popen(['sleep', '600'])",
    "the thread of `wait`": """
        import threading
        def wait(): threading.Event().wait()
        threading.Thread(target=wait, daemon=True).start()
        """,
    "the thread courier": "import threaded",
    "imported.py": "import threaded; FILE = open(__file__)",
}


@pytest.mark.parametrize("thing", UNCOPYABLE)
async def test_a_plain_class_is_refused_if_the_import_cannot_be_copied(thing, tmp_path):
    async with sandboxes(app=write_app(tmp_path, UNCOPYABLE[thing])) as rig:
        assert thing in rig.ctx.warnings["classes"], "before any call"
        rig.bind()
        for rules, retry in (4, Retry.NEVER), (3, Retry.PARK):
            run = step("Plain.add", target=on(1, object_id=str(rules)))
            run.work = msgspec.structs.replace(run.work, rules=rules)
            result = await rig.start(run)
            assert (result.retry, failure(result).kind) == (retry, "BadRequest")
            assert thing in failure(result).message
        assert value(await rig.call("add"))[0] == 1
        assert await counts_and_processes(rig, "Shared.add") == ((1, 2, 3), 1)
    with pytest.raises(ConfigError, match=thing):
        check_import(rig.ctx.cluster)


async def test_a_refusal_names_a_connections_peer_and_says_to_close_it(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        host, port = server.getsockname()
        at_import = f"import socket; LINK = socket.create_connection({(host, port)})"
        async with sandboxes(app=write_app(tmp_path, at_import)) as rig:
            refusal = rig.ctx.warnings["classes"]
    assert f"an open connection to {host} port {port}" in refusal
    assert "before the import ends" in refusal


@pytest.mark.parametrize(
    "at_import",
    [
        "import httpx, openai; WEB, LLM = httpx.Client(), openai.OpenAI(api_key='none')",
        "import dotenv; (HERE / '.env').write_text('A=b'); dotenv.load_dotenv(HERE / '.env')",
        "import numpy; numpy.ones((500, 500)) @ numpy.ones((500, 500))",
        "import sqlite3; sqlite3.connect(HERE / 'a.db').close()",
    ],
)
async def test_an_ordinary_import_is_copied_for_each_call(at_import, tmp_path):
    async with sandboxes(app=write_app(tmp_path, at_import)) as rig:
        rig.bind()
        assert await counts_and_processes(rig, "Plain.add") == ((1, 2, 3), 3)


@pytest.mark.parametrize("mode", ["a", "w", "a+"])
async def test_a_log_file_has_the_lines_of_every_call(mode, tmp_path):
    at_import = f"import logging; logging.basicConfig(filename=HERE / 'log', filemode={mode!r})"
    async with sandboxes(app=write_app(tmp_path, at_import, "logging.warning('called')")) as rig:
        rig.bind()
        assert await counts_and_processes(rig, "Plain.add") == ((1, 2, 3), 3)
    assert (tmp_path / "log").read_text() == "WARNING:root:called\n" * 3


async def test_a_thread_that_its_library_starts_again_in_a_fork_is_copied(tmp_path):
    at_import = "import threaded; os.register_at_fork(after_in_child=threaded.start)"
    in_call = "threaded.ask(); assert not hasattr(threaded, '_seen'); threaded._seen = True"
    async with sandboxes(app=write_app(tmp_path, at_import, in_call)) as rig:
        rig.bind()
        assert await counts_and_processes(rig, "Plain.add") == ((1, 2, 3), 3)
        assert value(await rig.call("add"))[0] == 4


async def test_each_worker_opens_its_own_copy_of_what_the_import_leaves_open(tmp_path):
    at_import = UNCOPYABLE["a.db"] + "; OPENER = os.getpid()"
    in_call = "DB.execute('select 1'); return OPENER, os.getpid()"
    async with sandboxes(app=write_app(tmp_path, at_import, in_call)) as rig:
        rig.bind()
        answers = value(await rig.call("add")), value(await settled(rig, "Shared.add", {}))
    assert all(opener == worker for opener, worker in answers) and answers[0] != answers[1]


@pytest.mark.parametrize(
    "at_import",
    [
        "import numpy; numpy.random.seed(0); source = lambda: numpy.random",
        "import random; source = functools.cache(lambda: random.Random(0))",
        "import numpy; source = functools.cache(lambda: numpy.random.default_rng(0))",
    ],
)
async def test_only_a_tool_may_draw_from_a_generator_that_the_import_seeded(at_import, tmp_path):
    app = write_app(tmp_path, f"import functools; {at_import}\nsource()", "source().random()")
    async with sandboxes(app=app) as rig:
        rig.bind()
        for name in "Plain.add", "Shared.add":
            assert "the import seeded" in failure(await settled(rig, name, {})).message
        assert len({value(await rig.call("add"))[1] for _ in range(3)}) < 3


async def test_randoms_own_generator_is_new_in_each_call_whatever_the_seed(tmp_path):
    app = write_app(tmp_path, "import random; random.seed(0)", "return random.random()")
    async with sandboxes(app=app) as rig:
        rig.bind()
        assert len(set(map(value, await series(rig, "Plain.add", 3)))) == 3


KEEPS = """
@app.stateful
class Keeps:
    def add(self): return random.random(), numpy.random.random(), OWN.random()
    def snapshot(self): return 0
    def restore(self, saved): pass
"""


THREAD = "import threading; threading.Thread(target=threading.Event().wait).start()"


@pytest.mark.parametrize(("held", "rules", "kinds"), [("", 5, 6), (THREAD, 5, 6), ("", 4, 4)])
async def test_objects_that_keep_their_process_draw_different_numbers(held, rules, kinds, tmp_path):
    seeds = "import random, numpy; random.seed(1); numpy.random.seed(2); OWN = random.Random(3)"
    app = write_app(tmp_path, f"{seeds}\n{held}")
    (path := tmp_path / "imported.py").write_text(path.read_text() + KEEPS)
    async with sandboxes(app=app) as rig:
        rig.bind()
        runs = [step("Keeps.add", target=on(0, object_id=name)) for name in "ab"]
        for run in runs:
            run.work.rules = rules
        assert len({number for run in runs for number in value(await rig.start(run))}) == kinds


LOOKED_AT = "import time; time.sleep(0.03); import json"
"""The forker looks for hazards after an import, if it has not done so in the last 20 ms."""
SLOW_INSIDE_NUMPY = """
import time
from importlib.machinery import ExtensionFileLoader as Loader
def run_slowly(loader, module, run=Loader.exec_module):
    run(loader, module)
    time.sleep(0.03 * (module.__name__ == "numpy.random.mtrand"))
Loader.exec_module = run_slowly
import numpy.random
"""
SEEDS = "numpy.random.seed(2); OWN.seed(3)"


@pytest.mark.parametrize(
    "lines",
    [
        [f"import numpy.random; {LOOKED_AT}", SEEDS, THREAD.partition("; ")[2]],
        [SLOW_INSIDE_NUMPY, THREAD.partition("; ")[2]],
        ["import numpy.random", SEEDS, "numpy.random.normal()"],
    ],
    ids=["seeded after the fork", "forked inside numpy", "half a pair of normals is left"],
)
async def test_objects_draw_different_numbers_wherever_the_fork_falls(lines, tmp_path):
    app = write_app(
        tmp_path, "\n".join(["import random, threading; OWN = random.Random()", *lines])
    )
    keeps = KEEPS.replace("numpy.random.random()", "numpy.random.normal()")
    (path := tmp_path / "imported.py").write_text(path.read_text() + keeps)
    async with sandboxes(app=app) as rig:
        rig.bind()
        runs = [step("Keeps.add", target=on(0, object_id=name)) for name in "ab"]
        assert len({number for run in runs for number in value(await rig.start(run))}) == 6
