"""One durable directory, with the test playing its sandbox and its host."""

import asyncio
import itertools
import mmap
import os
import shutil
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from random import Random

import psutil
import pytest

import stoker
from stoker.blobs.interface import HEADROOM
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import layer_prefix, parse_layer
from stoker.protocol.outcomes import OK, Result, Timing, manifest_in
from stoker.workflow.calls import LOOP_RULES
from stoker.workspace import layers, scanning, watching
from stoker.workspace.copying import Packer
from stoker.workspace.directory import DurableDirectory
from stoker.workspace.folders import OwnedFolder, path_for, sweep
from stoker.workspace.jail import Jail, JailCommand
from stoker.workspace.threads import on_the_spot
from tests.needs import require_bubblewrap
from tests.workspace.trees import describe, edit


def programs():
    return [os.getpid(), *(each.pid for each in psutil.Process().children(recursive=True))]


class Bench:
    def __init__(self, base, rules=LOOP_RULES, **options):
        self.rules = rules
        self.blobs, self.root, self._numbers = MemoryBlobs(), "", itertools.count()
        self._folder, self.options = path_for(str(base)), options
        self.files = self._new()
        self.path = Path(self.files.path)

    def _new(self):
        options = stoker.Directory(**self.options)
        return DurableDirectory(self._folder, options, self.blobs, 7, on_the_spot, self.rules)

    async def save(self, commit=True):
        """A commit deletes every blob that the host would."""
        result = Result(OK, b"", Timing())
        prefix = layer_prefix("s", 1, next(self._numbers))
        await self.files.save(result, prefix, programs)
        if commit:
            self.root, live = manifest_in(result.state_version), result.holds.layers
            await self.blobs.delete([n for n in self.blobs.items if parse_layer(n)[2] not in live])
            assert len(self.blobs.items) == result.holds.blobs and self.files.resume(self.root)
        return result.holds

    async def undo(self):
        await self.files.prepare(self.root)

    async def move(self):
        await self.files.remove()
        self.files = self._new()
        await self.files.prepare(self.root)


@pytest.fixture(params=["scanned", "watched"])
async def bench(request, tmp_path, monkeypatch):
    monkeypatch.setattr(watching, "FILES_LEAST", 0 if request.param == "watched" else 10**9)
    await (bench := Bench(tmp_path, exclude=["*.pyc", "**/cache/", "/build/out"])).undo()
    yield bench
    await bench.files.remove()
    assert not list(tmp_path.glob("stoker-*"))


@pytest.mark.parametrize("seed", range(int(os.environ.get("DIRECTORY_SEEDS", 8))))
async def test_random_edits_failures_and_restores_agree_with_a_model(bench, seed, monkeypatch):
    sizes = {"PIECE_BYTES": 1024, "PACK_BYTES": 8000, "INLINE_BYTES_MAX": 3000, "LAYERS_MAX": 6}
    for name, size in (sizes | {"MERGE_BYTES_MAX": 20_000}).items():
        monkeypatch.setattr(layers, name, size)
    rng = Random(seed)
    await bench.save()
    committed = describe(bench.path)
    for _ in range(150):
        for _ in range(rng.choice([0, 1, 1, 3, 20])):
            edit(bench.path, rng)
        fate = rng.choice(["commits"] * 4 + ["fails", "is fenced", "is kept", "is lost"])
        if fate == "commits":
            committed = describe(bench.path, sockets=False)
        if fate != "fails":
            assert len((await bench.save(commit=fate == "commits")).layers) <= 8
        if fate == "is kept":
            assert bench.files.resume(bench.root)
        elif fate != "commits":
            await (bench.move() if fate == "is lost" else bench.undo())
            assert describe(bench.path) == committed


async def test_a_repository_and_a_virtual_environment_work_after_a_move(bench):
    def run(script):
        return subprocess.check_output(["sh", "-ec", script], cwd=bench.path, text=True)

    shutil.copytree(Path(stoker.__file__).parent / "blobs", bench.path / "code")
    run(f"git init -q; {sys.executable} -m venv --without-pip .venv")
    run("git add code/*.py; git -c user.name=a -c user.email=a@b commit -qm 1; git gc -q")
    run("git clone -q . clone; echo >> code/names.py")
    script = "git fsck; git status -s -uno; git -C clone log; .venv/bin/python -m site"
    before = run(script)
    await bench.save()
    run("git checkout -q .; rm -rf .git/objects .venv/bin clone")
    await bench.undo()
    assert run(script) == before
    await bench.move()
    assert run(script) == before and "M code/names.py" in before and ".venv/lib" in before


async def test_only_what_has_changed_is_written_and_what_is_dead_is_dropped(bench):
    async def written():
        return sum(len(bench.blobs.items[f"7/{name}"]) for name in (await bench.save()).added)

    (bench.path / "large").write_bytes(Random(1).randbytes(8 << 20))
    assert await written() > 8 << 20 and await written() == 0
    (log := bench.path / "large").rename(log := bench.path / "log")
    with log.open("ab") as file:
        file.write(b"more")
    assert await written() < 2000
    for number in range(200):
        (bench.path / str(number)).write_text("small")
        assert await written() < 20_000 and len(bench.blobs.items) < 12
    log.unlink()
    await bench.save()
    assert bench.blobs.used_bytes < 20_000


async def test_what_is_excluded_is_neither_saved_nor_undone(bench):
    left_out = ["a.pyc", "x/b.pyc", "x/cache/c", "build/out/d"]
    saved = ["build/e", "x/build/out/f", "x/cached"]

    def present():
        return [name for name in left_out + saved if (bench.path / name).exists()]

    for name in left_out + saved:
        (bench.path / name).parent.mkdir(parents=True, exist_ok=True)
        (bench.path / name).write_text(name)
    await bench.save()
    await bench.undo()
    assert present() == left_out + saved
    await bench.move()
    assert present() == saved
    bench.options = {"exclude": ["x"]}  # as after a deploy
    await bench.move()
    await bench.save()
    await bench.move()
    assert present() == ["build/e"]


async def test_a_second_write_through_a_mapping_is_saved(bench):
    (path := bench.path / "db").write_bytes(b"0")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 1) as memory:
        for digit in b"123":
            memory[0] = digit
            await asyncio.sleep(0.03)
            assert (await bench.save()).added
        memory[:] = b"4"
    await bench.save()
    await bench.move()
    assert path.read_bytes() == b"4"


MAPPER = """
import mmap, os
memory, orders = mmap.mmap(os.open("db", os.O_RDWR), 1), os.open("orders", os.O_RDWR)
while True:
    memory[:] = os.read(orders, 1)
"""


async def test_so_is_one_by_a_confined_program_which_knows_the_file_by_another_path(bench):
    async def shell(command):
        assert not (await jail.run(JailCommand(command, True, "", 99, False), 60)).exit_code

    require_bubblewrap()
    jail = Jail(stoker.Confinement(), bench.path)
    await shell(f"printf 0 > db; mkfifo orders; python -c '{MAPPER}' &")
    for digit in "1234":
        await shell(f"printf {digit} > orders; until grep -q {digit} db; do :; done; sleep 0.03")
        await bench.save()
    jail.close()
    await bench.move()
    assert (bench.path / "db").read_text() == "4"


async def test_a_program_that_never_stops_writing_spoils_no_other_file(bench, tmp_path):
    """It also keeps swapping a folder for a link, which must never be followed."""
    (outside := tmp_path / "outside").mkdir()
    (outside / "file").write_text("not ours")
    (bench.path / "quiet").write_text("kept")
    stop, folder = threading.Event(), bench.path / "folder"

    def churn():
        with (bench.path / "log").open("wb", buffering=0) as log:
            while not stop.is_set():
                log.write(b"line\n")
                folder.mkdir(), (folder / "file").write_text("ours"), shutil.rmtree(folder)
                folder.symlink_to(outside), folder.unlink()

    (thread := threading.Thread(target=churn)).start()
    try:
        for _ in range(100):
            await bench.save()
            copy = DurableDirectory(
                f"{tmp_path}/c", stoker.Directory(), bench.blobs, 7, on_the_spot
            )
            await copy.prepare(bench.root)
            found = {name: each[2] for name, each in describe(copy.path).items()}
            await copy.remove()
            assert found[b"/quiet"] == b"kept" and b"not ours" not in found.values()
            assert not found.get(b"/log", b"").replace(b"line\n", b"")[4:]
    finally:
        stop.set(), thread.join()
    folder.mkdir(), (folder / "file").write_text("ours")
    await bench.save()
    shutil.rmtree(folder), folder.symlink_to(outside)
    await bench.undo()
    assert (outside / "file").read_text() == "not ours" and not folder.is_symlink()


@pytest.mark.parametrize("times", [1, 3])
async def test_a_file_whose_folder_is_away_while_it_is_read_is_not_forgotten(bench, times):
    (folder := bench.path / "folder").mkdir()
    (folder / "file").write_text("kept")
    add, left = Packer.add, [folder.with_name("away")] * times

    def add_while_away(packer, paths):
        folder.rename(away := left.pop() if left else folder)
        yield from add(packer, paths)
        away.rename(folder)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Packer, "add", add_while_away)
        for _ in range(1 + times // 3):
            await bench.save()
    await bench.move()
    assert (folder / "file").read_text() == "kept"


@pytest.mark.parametrize("excess", ["bytes", "files", "nest"])
async def test_past_a_limit_the_last_state_stands(bench, excess, monkeypatch):
    monkeypatch.setattr(scanning, "DIRECTORY_FILES_MAX", 300)
    (bench.path / "first").write_text("kept")
    await bench.save()
    before = describe(bench.path)
    if excess == "bytes":
        with (bench.path / "huge").open("wb") as file:
            file.truncate(1 << 40)
    for number in range(300 * (excess == "files")):
        (bench.path / str(number)).touch()
    if excess == "nest":
        (bench.path / ("d/" * 280)).mkdir(parents=True)
    with pytest.raises(stoker.TooLarge, match=excess):
        await bench.save()
    await bench.undo()
    assert describe(bench.path) == before


async def test_more_changes_than_the_kernel_queues_are_all_saved(bench):
    await bench.save()
    with (bench.path / "a").open("wb", 0) as one, (bench.path / "b").open("wb", 0) as other:
        for _ in range(9000):
            one.write(b"."), other.write(b".")
    (bench.path / "last").write_text("seen")
    await bench.save()
    await bench.move()
    assert (bench.path / "last").read_text() == "seen"


async def test_modes_that_keep_the_owner_out_are_no_obstacle():
    user = os.geteuid()
    os.seteuid(user or 65534)  # Root is kept out of nothing.
    try:
        await (bench := Bench(base := tempfile.mkdtemp(dir="/var/tmp"))).undo()
        (inner := bench.path / "shut" / "read-only").mkdir(parents=True)
        (inner / "file").write_text("kept")
        os.setxattr(inner / "file", "user.tag", b"kept")
        modes = {inner / "file": 0, inner: 0o555, inner.parent: 0}
        for path, mode in modes.items():
            path.chmod(mode)
        await bench.save()
        for mend in bench.move, bench.undo:
            await mend()
            for path, mode in reversed(modes.items()):
                assert path.stat().st_mode & 0o777 == mode
                path.chmod(0o700)
            assert (inner / "file").read_text() == "kept"
            assert os.getxattr(inner / "file", "user.tag") == b"kept"
            (inner / "file").write_text("lost"), inner.chmod(0)
        await bench.files.remove()
        os.rmdir(base)
    finally:
        os.seteuid(user)


def test_a_sweep_removes_only_the_folders_that_nobody_holds(tmp_path):
    paused = OwnedFolder(path := path_for(str(tmp_path), "object"))
    Path(path, "old").touch()
    heir, crashed = OwnedFolder(path), OwnedFolder(path_for(str(tmp_path)))
    Path(path, "new").touch(), Path(crashed.path, "file").touch()
    os.close(crashed.descriptor)
    (tmp_path / "stoker-data").mkdir()
    assert heir.is_in_place and not paused.is_in_place
    paused.remove()
    sweep(str(tmp_path))
    assert {each.name for each in tmp_path.rglob("*")} == {"stoker-data", Path(path).name, "new"}
    heir.remove()


async def test_a_save_with_no_room_replaces_the_layers_that_hold_dead_data(bench, monkeypatch):
    size, result = 1_000_000, Result(OK, b"", Timing())
    monkeypatch.setattr(layers, "MERGE_BYTES_MAX", size // 10)
    monkeypatch.setattr(layers, "INLINE_BYTES_MAX", size // 10)
    for _ in range(2):
        (bench.path / "data").write_bytes(os.urandom(size))
        await bench.save()
    (bench.path / "data").write_bytes(last := os.urandom(size))

    def within_share(space, need):
        return space.used_bytes + need.more - need.replaced < 2.5 * size

    await bench.files.save(result, layer_prefix("s", 1, 99), programs, within_share)
    bench.root = manifest_in(result.state_version)
    await bench.move()
    assert result.holds.layers == (99,) and (bench.path / "data").read_bytes() == last


async def test_a_file_of_two_fifths_of_the_quota_can_be_rewritten_often(bench, monkeypatch):
    size = 1_000_000
    monkeypatch.setattr(layers, "MERGE_BYTES_MAX", size // 10)
    monkeypatch.setattr(layers, "INLINE_BYTES_MAX", size // 10)
    bench.blobs.quota_bytes = int(HEADROOM * size * 5 / 2)
    (bench.path / "other").write_bytes(b"kept")
    for _ in range(5):
        (bench.path / "data").write_bytes(os.urandom(size))
        await bench.save()
    saved = describe(bench.path, sockets=False)
    await bench.move()
    assert describe(bench.path) == saved
