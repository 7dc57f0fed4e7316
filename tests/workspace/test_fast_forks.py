"""Directories that a helping process makes, or that are switched from an ended object's."""

import asyncio
import errno
import os
from contextlib import suppress
from pathlib import Path
from random import Random

import psutil
import pytest
import zstandard

import stoker
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import layer_prefix
from stoker.protocol.outcomes import OK, Result, Timing, manifest_in
from stoker.sandbox import spares
from stoker.sandbox.directories import in_a_thread
from stoker.workspace import directory, layers, packs, watching
from stoker.workspace.directory import DurableDirectory
from stoker.workspace.folders import path_for
from stoker.workspace.unpacking import Unpacking
from tests.host.rig import reach, simulated
from tests.host.test_checkpoints import begin, picture
from tests.workspace.trees import describe, edit


@pytest.fixture
def small(monkeypatch):
    for name in "PIECE_BYTES", "PACK_BYTES", "INLINE_BYTES_MAX":
        monkeypatch.setattr(layers, name, 2000)
    monkeypatch.setattr(packs, "FRAME_BYTES", 700)
    monkeypatch.setattr(directory, "MANY_PATHS", 0)
    monkeypatch.setattr(watching, "FILES_LEAST", 0)


@pytest.fixture
def new(tmp_path, small):
    blobs, shared, made = MemoryBlobs(), Unpacking(has_helpers=True), []

    def make():
        options, path = stoker.Directory(exclude=["*.tmp", "cache/"]), path_for(str(tmp_path))
        made.append(DurableDirectory(path, options, blobs, 0, in_a_thread, unpacking=shared))
        return made[-1]

    make.blobs, make.shared = blobs, shared
    yield make
    for each in made:
        each.remove_now()
    shared.close()


async def edited(files, rng, count):
    for _ in range(count):
        edit(files.path, rng)
    await files.save(result := Result(OK, b"", Timing()), layer_prefix("", 0, rng.getrandbits(64)))
    root = manifest_in(result.state_version)
    assert files.resume(root)
    return root, describe(files.path, sockets=False)


@pytest.mark.parametrize("seed", range(4))
async def test_helped_and_switched_forks_are_exact_and_notice_later_changes(new, seed):
    rng, first = Random(seed), new()
    await first.prepare("")
    known = [await edited(first, rng, 150)]
    for _ in range(6):
        (root, expected), forks = rng.choice(known), [new() for _ in range(3)]
        await asyncio.gather(*(fork.rewind("", root) for fork in forks))
        assert [describe(fork.path) for fork in forks] == [expected] * 3
        known.append(await edited(spare := forks[0], rng, 10))
        await (check := new()).prepare(known[-1][0])
        assert describe(check.path) == known[-1][1]
        os.chmod(spare.path, 0o755)
        os.makedirs(f"{spare.path}/cache/deep")
        Path(spare.path, "left.tmp").touch()  # noqa: ASYNC240
        edit(spare.path, rng)
        await spare.move_to(path_for(os.path.dirname(os.path.dirname(spare.path))))
        root, expected = rng.choice(known)
        await spare.switch_to(await spare.load(root))
        assert describe(spare.path) == expected
        known.append(await edited(spare, rng, 10))


async def test_a_lost_helper_is_a_passing_fault(new):
    await (first := new()).prepare("")
    root, expected = await edited(first, Random(0), 150)
    get = new.blobs.get

    async def kill_the_helpers(names):
        if new.shared._forker and (forker := psutil.Process(new.shared._forker[0].pid)):
            for each in *forker.children(), forker:
                with suppress(psutil.NoSuchProcess):
                    each.kill()
        return await get(names)

    new.blobs.get, fork = kill_the_helpers, new()
    with pytest.raises(OSError, match="was lost") as raised:
        await fork.prepare(root)
    assert raised.value.errno == errno.EAGAIN
    new.blobs.get = get
    new.shared._forker[0].wait()
    await fork.prepare(root)
    assert describe(fork.path) == expected


@pytest.mark.parametrize("compress", [packs.compress_pack, zstandard.compress])
def test_a_pack_of_either_format_gives_any_span(small, compress):
    pack = packs.Pack(compress(data := Random(0).randbytes(5000)))
    for start, end in (0, 1), (0, 700), (699, 701), (700, 1400), (10, 5000), (4999, 5000):
        assert pack.cut(start, end) == data[start:end]
    assert b"".join(pack.frames()) == data


@simulated(shards=1)
async def test_an_ended_forks_directory_serves_the_next_and_goes_with_the_binding(c, monkeypatch):
    monkeypatch.setattr("stoker.sandbox.directories.COST_MIN", 0)
    do = await begin(c)
    for words in ("put", "a", "1"), ("put", "b", "2"), ("mark", "base"):
        await do(*words)

    def folders():
        return len(os.listdir(c.folder.name))

    for round in range(2):
        await do("branch", "base", "side", "c", "3")
        await asyncio.sleep(1)
        assert folders() == 2
        inodes = {it.inode() for it in os.scandir(c.folder.name)}
        assert await do("inspect", "base") == picture(a="1", b="2")
        await asyncio.sleep(1)
        assert {it.inode() for it in os.scandir(c.folder.name)} == inodes
        if round:
            await c.session.close()
        await reach(lambda: folders() == 1 - round, within_s=5 if round else spares.SPARE_S + 5)  # noqa: B023
