"""Directories that are cloned from a base, or that are switched from an ended object's."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from random import Random

import pytest
import zstandard

import stoker
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import layer_prefix
from stoker.protocol.outcomes import OK, Result, Timing, manifest_in
from stoker.sandbox import spares
from stoker.sandbox.directories import in_a_thread
from stoker.workspace import bases, cloning, layers, packs, watching
from stoker.workspace.bases import Bases
from stoker.workspace.directory import DurableDirectory
from stoker.workspace.folders import path_for
from stoker.workspace.reading import StoredFiles
from tests.host.rig import reach, simulated
from tests.host.test_checkpoints import begin, picture
from tests.workspace.trees import describe, edit


@pytest.fixture
def small(monkeypatch):
    for name in "PIECE_BYTES", "PACK_BYTES", "INLINE_BYTES_MAX":
        monkeypatch.setattr(layers, name, 2000)
    monkeypatch.setattr(packs, "FRAME_BYTES", 700)
    monkeypatch.setattr(layers, "FRAME_PATHS", 7)
    monkeypatch.setattr(bases, "COST_MIN", 0)
    monkeypatch.setattr(cloning, "BLOCK_BYTES", 64)
    monkeypatch.setattr(watching, "FILES_LEAST", 0)


@pytest.fixture
def new(tmp_path, small):
    blobs, shared, made = MemoryBlobs(), Bases(in_a_thread, str(tmp_path)), []
    assert shared.are_used, "the C module has not been built"

    def make():
        options, path = stoker.Directory(exclude=["*.tmp", "cache/"]), path_for(str(tmp_path))
        made.append(DurableDirectory(path, options, blobs, 0, in_a_thread, bases=shared))
        return made[-1]

    make.blobs, make.shared = blobs, shared
    yield make
    for each in made:
        each.remove_now()


async def edited(files, rng, count):
    for _ in range(count):
        edit(files.path, rng)
    await files.save(result := Result(OK, b"", Timing()), layer_prefix("", 0, rng.getrandbits(64)))
    root = manifest_in(result.state_version)
    assert files.resume(root)
    return root, describe(files.path, sockets=False)


@pytest.mark.parametrize("seed", range(8))
async def test_cloned_and_switched_forks_are_exact_and_notice_later_changes(new, seed):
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


def fill(top):
    """Plain files of every size and mode, and one of each other kind."""
    rng, top = Random(0), Path(top)
    for number in range(60):
        (path := top / f"{number % 3}" / f"{number % 7}-a" / f"{number}").parent.mkdir(
            0o750, True, True
        )
        path.write_bytes(rng.randbytes(rng.choice([0, 1, 64, 500, 7000])) * rng.choice([1, 1, 2]))
        path.chmod(rng.choice([0o644, 0o400, 0o777, 0o4755]))
        os.utime(path, ns=(0, rng.choice([-1, 0, 10**18 + 1])))
    (top / "0/0").mkdir()
    (top / "0/0-a").chmod(0o555)
    (top / "link").symlink_to("0")
    (top / "twin").hardlink_to(top / "1/1-a/1")
    os.mkfifo(top / "pipe")


async def filled(new):
    await (first := new()).prepare("")
    fill(first.path)
    return first, *await edited(first, Random(0), 0)


def count_reads(blobs):
    names, get = [], blobs.get
    blobs.get = lambda asked: names.extend(asked) or get(asked)
    return names


async def test_forks_fetch_a_base_once_and_it_serves_rewinds_until_it_is_old(new, tmp_path):
    first, root, expected = await filled(new)
    read, forks = count_reads(new.blobs), [new() for _ in range(3)]
    await asyncio.gather(*(fork.rewind("", root) for fork in forks))
    assert [describe(fork.path) for fork in forks] == [expected] * 3
    assert len(fetched := [it for it in read if not it.endswith(root)]) == len({*fetched}) > 3
    read.clear()
    await (later := new()).rewind("", root)
    changed, _ = await edited(first, Random(1), 30)
    await first.rewind(changed, root)
    assert describe(later.path) == describe(first.path) == expected and not read
    assert len(os.listdir(tmp_path)) == 5 and unnamed_files(tmp_path)
    new.shared.drop_older(asyncio.get_running_loop().time() + bases.BASE_S)
    assert not unnamed_files(tmp_path)


def unnamed_files(folder):
    with os.scandir("/proc/self/fd") as opened:
        targets = [os.readlink(it) for it in opened if os.path.lexists(it)]
    return [it for it in targets if it.startswith(f"{folder}/") and it.endswith("(deleted)")]


async def test_a_restore_keeps_no_base_and_nor_does_a_fork_that_is_too_large(
    new, tmp_path, monkeypatch
):
    _, root, expected = await filled(new)
    await (restored := new()).prepare(root)
    monkeypatch.setattr(bases, "KEPT_BYTES_MAX", 1000)
    await (fork := new()).rewind("", root)
    assert describe(restored.path) == describe(fork.path) == expected
    assert not (new.shared or unnamed_files(tmp_path))


async def test_a_write_that_keeps_its_files_size_and_time_is_saved_after_a_clone(new, monkeypatch):
    first, root, _ = await filled(new)
    for is_watched in True, False:
        monkeypatch.setattr(watching, "FILES_LEAST", 0 if is_watched else 10**6)
        await (fork := new()).rewind("", root)
        for path in filter(Path.is_file, Path(fork.path).glob("*/*/*")):  # noqa: ASYNC240
            if (old := path.stat()).st_mode & 0o7200 == 0o200:
                path.write_bytes(bytes(old.st_size))
                os.utime(path, ns=(0, old.st_mtime_ns))
        saved, expected = await edited(fork, Random(2), 0)
        await first.prepare(saved)
        assert describe(first.path) == expected and saved != root


async def test_a_clone_follows_no_link_that_is_put_in_its_way(new, tmp_path):
    _, root, expected = await filled(new)
    (hidden := tmp_path / "hidden").mkdir()
    fork, get = new(), new.blobs.get

    async def get_after_a_swap(names):
        with suppress(OSError):
            os.symlink(hidden, f"{fork.path}/2")
        return await get(names)

    new.blobs.get = get_after_a_swap
    with pytest.raises(NotADirectoryError):
        await fork.rewind("", root)
    new.blobs.get = get
    await fork.rewind("", root)
    assert describe(fork.path) == expected and not [*hidden.iterdir()]


@pytest.mark.parametrize("seed", range(6))
async def test_a_rewind_or_a_read_fetches_only_its_frames_unless_those_are_wrong(
    new, monkeypatch, seed
):
    monkeypatch.setattr(layers, "PACK_BYTES", 50_000)
    monkeypatch.setattr(packs, "PEEKED_BYTES_MIN", 0)
    await (files := new()).prepare("")
    rng, peek = Random(seed), new.blobs.peek
    for number in range(100):
        Path(files.path, f"{number}").write_bytes(rng.randbytes(900))  # noqa: ASYNC240
    root, expected = await edited(files, rng, 0)

    async def damaged(name, spans):
        parts = [*map(bytearray, await peek(name, spans))]
        if rng.random() < 0.7:
            rng.choice(parts)[rng.randrange(rng.choice([20, min(map(len, parts))]))] ^= (
                1 << rng.randrange(8)
            )
        return [*map(bytes, parts)] if rng.random() < 0.9 else []

    read = count_reads(new.blobs)
    for round in range(30):
        data = (path := Path(files.path, f"{rng.randrange(100)}")).read_bytes()
        path.write_bytes(b"spoiled")  # noqa: ASYNC240
        await files.prepare(root)
        part = await StoredFiles(new.blobs).read(0, root, path.name, 10, 10**6)
        assert describe(files.path) == expected and part.data == data[10:]
        if round == 5:
            assert {*read} == {f"0/{root}"}
            new.blobs.peek = damaged
    assert len({*read}) > 1


async def test_a_reader_pauses_within_a_large_manifest(new):
    first, root, _ = await filled(new)
    reading = asyncio.create_task(StoredFiles(new.blobs).stack(0, root))
    turns = 0
    while not reading.done():
        turns += await asyncio.sleep(0, 1)
    assert reading.result() == first.layers and turns > len(first.layers[0].manifest.items) / 7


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
