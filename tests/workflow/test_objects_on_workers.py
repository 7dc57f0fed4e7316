"""On real workers, what a method changes outside its object is that object's, and is restored."""

import asyncio
import sys
from contextlib import nullcontext
from importlib import import_module
from importlib.machinery import PathFinder
from os.path import exists

import msgspec
import pytest

from stoker.protocol.outcomes import Retry
from stoker.workflow.objects import imports
from tests.sandbox.rig import failure, on, sandboxes, value

APP = """
import asyncio, enum, functools, gc, io, logging, os, random, sys, tempfile, threading
from unittest import mock
import stoker
app = stoker.App("variables")
calls, _lock, _ready, _units = 0, None, False, None

def noter():
    notes = []
    return lambda *more: notes.extend(more) or list(notes)

note = noter()
_client, _other, _api, OUT = None, None, None, io.StringIO()

class Right(enum.Flag):
    READ = 1
    WRITE = 2

class Sink(logging.Handler): ...

SINK = Sink()

def connect(token):
    global _client
    if _client is None:
        _client = threading.Thread(name=token)

def reconnect(token):
    global _other
    _other = threading.Thread(name=token)

MAIN = threading.Thread(name="main")

def replace(token):
    global MAIN
    MAIN = threading.Thread(name=token)

class Api(threading.Thread):
    def __init__(self):
        super().__init__()
        self.headers = {}

def api_or_fail(why):
    if _api is None:
        raise RuntimeError(why)

TASKS, _file = set(), None

def reopened():
    global _file
    if _file is None or _file.closed:
        _file = open(os.devnull)
    return _file

def api():
    global _api
    if _api is None:
        _api = Api()
    return _api

class Base:
    lines = []
    async def write(self, line: str) -> list:
        global calls
        calls += 1
        self.lines.append(line)
        return [self.lines, calls]

@app.stateful
class Own(Base): ...

@app.stateful(shared=True)
class Shared:
    lines = []
    async def write(self, line: str) -> list:
        self.lines.append(line)
        return [self.lines, calls]

    async def leak(self, how: str) -> None:
        global calls
        if how == "global": calls += 1
        if how == "closure": note("secret")
        if how == "environment": os.environ["PROJECT"] = "secret"
        if how == "directory": os.chdir("/")
        if how == "generator": random.seed(7)
        if how == "task": await asyncio.gather(self._note())
        if how == "library's task": await asyncio.create_task(asyncio.wait_for(self._note(), None))
        if how == "client": connect(how)
        if how == "secret": mock.patch.dict(os.environ, A_TOKEN="sk-0123456789").start()
        if how == "path": sys.path.insert(0, "/secret")
        if how == "unguarded client": reconnect(how)
        if how == "replaced client": replace(how)
        if how == "thread": await asyncio.to_thread(note, "secret")
        if how == "callback": asyncio.get_running_loop().call_soon(note, "secret")
        if how == "buffer": OUT.write("secret")
        if how == "header": api().headers["user"] = "secret"
        await asyncio.sleep(0.01)

    @functools.cached_property
    def own(self):
        (made := Api()).owner = self
        return made

    async def hold(self, change: bool) -> int:
        if change: self.own.headers["user"] = "ann"
        gc.collect()
        return self.own and sum(type(each) is Shared for each in gc.get_objects())

    async def pid(self) -> int:
        TASKS.add(task := asyncio.create_task(asyncio.sleep(0)))
        task.add_done_callback(TASKS.discard)
        await task
        return reopened() and os.getpid()

    async def revoke(self) -> int: return (Right(3) & ~Right.WRITE).value

    async def close(self) -> int:
        SINK.close()
        return 1

    async def _note(self): note("secret")

    async def look(self) -> list:
        global _lock, _ready, _units
        if not _ready:
            _lock = threading.Lock()
            _ready = True
        if _units is None:
            _units = {"m": 1}
        import colorsys
        with _lock:
            seeded = random.getstate() == random.Random(7).getstate()
        more = [_client is None, os.getenv("A_TOKEN"), sys.path]
        more += [_other is None, OUT.getvalue(), api().headers, MAIN.name]
        return [*more, calls, note(), os.getenv("PROJECT"), os.getcwd(), seeded, _units]

@app.stateful
class Plain:
    def __init__(self):
        self.folder = tempfile.TemporaryDirectory()
        self.text = asyncio.run(asyncio.sleep(0, "made"))
    def snapshot(self): return asyncio.run(asyncio.sleep(0, b"restored"))
    def restore(self, saved): self.text = asyncio.run(asyncio.sleep(0, saved.decode()))
    def look(self) -> list: return [self.text, self.folder.name]

"""


@pytest.fixture
def app(tmp_path):
    (path := tmp_path / "variables_app.py").write_text(APP)
    return str(path)


@pytest.mark.parametrize("name", ["Own", "Shared"])
async def test_class_attributes_and_globals_follow_their_object(name, app):
    write = f"{name}.write"
    async with sandboxes(app=app) as rig:
        rig.bind()
        first = await rig.call(write, {"line": "a"}, target=on(1))
        other = await rig.call(write, {"line": "b"}, target=on(1, object_id="other"))
        assert value(other)[0] == ["b"]
    async with sandboxes(app=app) as rig:
        rig.bind()
        again = await rig.call(write, {"line": "c"}, target=on(2, first, send_state=True))
        assert value(again) == [["a", "c"], 2 if name == "Own" else 0]


async def settled(rig, name, args, object_id):
    """As a host would, it sends a call again whose worker was lost."""
    for order in range(1, 4):
        result = await rig.call(f"Shared.{name}", args, target=on(order, object_id=object_id))
        if result.retry is not Retry.FREE:
            break
    return result


SAVED = [
    "global", "closure", "environment", "directory", "generator", "task", "library's task", "path",
    "thread", "callback",
]  # fmt: skip
REFUSED = ["buffer", "header", "unguarded client", "replaced client"]


@pytest.mark.parametrize("how", [*SAVED, "client", "secret", *REFUSED])
async def test_a_shared_object_can_leave_nothing_for_its_neighbours(app, how):
    async with sandboxes(app=app) as rig:
        rig.bind()
        first = how != "header" and await settled(rig, "look", {}, "first")
        leak = await settled(rig, "leak", {"how": how}, "leak")
        assert "shared Shared" in rig.ctx.warnings
        after = value(await settled(rig, "look", {}, "next"))
        assert after == value(first) if first else "secret" not in str(after[:6])
    if how in ("client", "secret"):
        value(leak)
        assert b"secret" not in leak.state
    elif how in REFUSED:
        assert "cannot be saved" in failure(leak).message
    elif how in SAVED:
        async with sandboxes(app=app) as rig:  # This node has yet to learn that it cannot share.
            rig.bind()
            for order in (1, 2):
                kept = await rig.call("Shared.look", {}, target=on(order, leak, send_state=True))
            assert value(kept) != after


async def test_objects_that_only_set_things_up_on_first_use_go_on_sharing(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        for name in "ab":
            value(await rig.call("Shared.look", {}, target=on(1, object_id=name)))
        one, other = [await rig.call("Shared.pid", {}, target=on(1, object_id=n)) for n in "cd"]
        assert value(one) == value(other) and "shared Shared" not in rig.ctx.warnings


async def test_a_shared_object_s_cached_resource_is_watched_and_freed_with_it(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        for order in (1, 2, 3):  # Each constructs it again.
            assert value(await rig.call("Shared.hold", {"change": False}, target=on(order))) == 1
        changed = await rig.call("Shared.hold", {"change": True}, target=on(4))
        assert "Shared.own.headers cannot be saved" in failure(changed).message


def test_an_import_in_a_thread_outlasts_the_watch_on_it(tmp_path, monkeypatch):
    class Slow:
        def find_spec(self, *_):
            imports.watch(None)  # As the loop's thread does meanwhile.

    (tmp_path / "imported_late.py").write_text("DONE = True")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "meta_path", [Slow(), PathFinder])
    imports.watch(lambda _: nullcontext())
    assert import_module("imported_late").DONE
    del sys.modules["imported_late"]


@pytest.mark.parametrize("method", ["revoke", "close"])
async def test_what_python_notes_for_itself_is_no_change(app, method):
    async with sandboxes(app=app) as rig:
        rig.bind()
        assert value(await rig.call(f"Shared.{method}", {}, target=on(1))) == 1


async def test_a_class_of_plain_methods_never_meets_the_loop_and_is_finalized(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        first = await rig.call("Plain.look", {}, target=on(1))
        other = on(2, first, object_id="other", send_state=True)
        assert value(await rig.call("Plain.look", {}, target=other))[0] == "restored"
        # Restoring an object drops the one that was in memory.
        await rig.call("Plain.look", {}, target=on(1))
        assert value(first)[0] == "made" and not await asyncio.to_thread(exists, value(first)[1])


LATE_LIBRARY = """
import os, stoker
app = stoker.App("late")

@app.stateful
class Keyed:
    def __init__(self, folder: str) -> None:
        import iniconfig
        os.environ.update(iniconfig.IniConfig(f"{folder}/keys.ini")["keys"].items())
        with open(f"{folder}/made", "a") as made: made.write("x")

    def key(self) -> str: return os.environ["API_KEY"]
"""


async def test_the_node_s_copying_of_a_library_is_no_effect_of_the_init_that_imports_it(tmp_path):
    (path := tmp_path / "late_app.py").write_text(LATE_LIBRARY)
    (tmp_path / "keys.ini").write_text("[keys]\nAPI_KEY = sk-0123456789abcdef")
    result, init_args = None, msgspec.json.encode({"folder": str(tmp_path)})
    for order in (1, 2):
        async with sandboxes(app=str(path)) as rig:
            rig.bind()
            target = on(order, result, send_state=order > 1)
            target.init_args = init_args
            result = await rig.call("Keyed.key", {}, target=target)
            assert value(result) == "sk-0123456789abcdef" and b"sk-0123" not in result.state
    assert (tmp_path / "made").read_text() == "x"


KEYED = """
import os, stoker
app = stoker.App("keyed")

@app.stateful(shared=%s)
class Keyed:
    def __init__(self, path: str) -> None:
        with open(path) as file: os.environ["MY_API_KEY"] = file.read()
    async def key(self) -> str | None: return os.getenv("MY_API_KEY")
"""


@pytest.mark.parametrize("shared", [False, True])
async def test_a_key_that_init_loaded_is_there_after_a_restore(tmp_path, shared):
    (path := tmp_path / "keyed_app.py").write_text(KEYED % shared)
    (keys := tmp_path / "keys").write_text("sk-0123456789abcdef")
    saved, seen = None, []
    for first in (1, 4):
        async with sandboxes(app=str(path)) as rig:
            rig.bind()
            for order in range(first, first + 3):  # As a host would, when a worker is lost.
                target = on(order, saved, send_state=saved is not None)
                target.init_args = msgspec.json.encode({"path": str(keys)})
                result = await rig.call("Keyed.key", {}, target=target)
                if result.retry is not Retry.FREE:
                    break
            seen.append(value(saved := result))
    assert seen == ["sk-0123456789abcdef"] * 2
