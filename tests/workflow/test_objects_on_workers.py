"""On real workers, what a method changes outside its object is that object's, and is restored."""

import asyncio
from os.path import exists

import pytest

from tests.sandbox.rig import failure, on, sandboxes, value

APP = """
import asyncio, enum, logging, os, random, sys, tempfile, threading
from unittest import mock
import stoker
app = stoker.App("variables")
calls, _lock, _ready, _units = 0, None, False, None

def noter():
    notes = []
    return lambda *more: notes.extend(more) or list(notes)

note = noter()
_client = None

class Right(enum.Flag):
    READ = 1
    WRITE = 2

class Sink(logging.Handler): ...

SINK = Sink()

def connect(token):
    global _client
    if _client is None:
        _client = threading.Thread(name=token)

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
        await asyncio.sleep(0.01)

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


async def test_a_shared_object_can_leave_nothing_for_its_neighbours(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        before = value(await rig.call("Shared.look", {}, target=on(1)))
        for how in ("global", "closure", "environment", "directory", "generator", "task"):
            leak = await rig.call("Shared.leak", {"how": how}, target=on(1, object_id=how))
            assert "other objects of Shared share it" in failure(leak).message
            look = await rig.call("Shared.look", {}, target=on(1, object_id=f"after {how}"))
            assert value(look) == before


@pytest.mark.parametrize("how", ["library's task", "client", "secret", "path"])
async def test_nor_can_it_leave_anything_by_way_of_a_library(app, how):
    async with sandboxes(app=app) as rig:
        rig.bind()
        before = value(await rig.call("Shared.look", {}, target=on(1)))
        leak = await rig.call("Shared.leak", {"how": how}, target=on(1, object_id="leak"))
        assert "other objects of Shared share it" in failure(leak).message
        assert value(await rig.call("Shared.look", {}, target=on(1, object_id="next"))) == before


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
