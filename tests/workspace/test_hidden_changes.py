"""Changes that leave few signs are saved, and only what `exclude` names is left out."""

import asyncio
import mmap
import os
import tempfile

import pytest

from stoker.workspace import watching
from stoker.workspace.copying import Packer
from tests.workspace.test_directory import Bench
from tests.workspace.trees import describe


@pytest.fixture(params=["scanned", "watched", "scanned in memory", "watched in memory"])
async def bench(request, tmp_path, monkeypatch):
    monkeypatch.setattr(watching, "FILES_LEAST", 0 if "watched" in request.param else 10**9)
    with tempfile.TemporaryDirectory(
        dir="/dev/shm" if "memory" in request.param else tmp_path
    ) as base:
        await (bench := Bench(base, exclude=["cache"])).undo()
        (bench.path / "file").write_text("old")
        (bench.path / "cache").mkdir()
        await settle(bench)
        yield bench
        await bench.files.remove()


async def settle(bench):
    """Until no file is so recent that it would be read again anyway."""
    for _ in range(2):
        await asyncio.sleep(0.03)
        await bench.save()


async def after_a_move(bench):
    await bench.save()
    await bench.move()
    return (bench.path / "file").read_text()


@pytest.mark.parametrize("stays_open", [True, False])
async def test_a_write_through_a_brief_mapping_is_saved(bench, stays_open):
    with (bench.path / "file").open("r+b") as file:
        with mmap.mmap(file.fileno(), 0) as memory:
            memory[:] = memory[:].upper()
        if not stays_open:
            file.close()
        assert await after_a_move(bench) == "OLD"


@pytest.mark.parametrize("name", ["../outside", "cache/excluded", "deleted"])
async def test_a_write_through_another_name_is_saved(bench, name):
    (link := bench.path / name).hardlink_to(bench.path / "file")
    link.write_text("new")
    if name == "deleted":
        link.unlink()
    assert await after_a_move(bench) == "new"


async def test_a_file_that_is_replaced_after_each_scan_is_saved_whole(bench, monkeypatch):
    add, versions = Packer.add, []

    def replace_and_add(packer, paths):
        versions.append("a" * 10 * (1 + len(versions)) + "the end")
        (draft := bench.path / "draft").write_text(versions[-1])
        draft.rename(bench.path / "file")
        return add(packer, paths)

    monkeypatch.setattr(Packer, "add", replace_and_add)
    (bench.path / "file").write_text("new")
    assert await after_a_move(bench) in versions


async def test_hard_links_to_links_and_pipes_stay_linked(bench):
    (bench.path / "cache").rmdir()
    (bench.path / "link").symlink_to("file")
    os.mkfifo(bench.path / "pipe")
    for name in ("link", "pipe"):
        os.link(bench.path / name, bench.path / f"{name} too", follow_symlinks=False)
    before = describe(bench.path)
    await after_a_move(bench)
    assert describe(bench.path) == before


@pytest.mark.parametrize("year", [9999, 1000])
async def test_a_far_date_does_not_fail_the_save(bench, year):
    (bench.path / "file").write_text("new")
    os.utime(bench.path / "file", ((year - 1970) * 31_557_600,) * 2)
    assert await after_a_move(bench) == "new"


@pytest.mark.parametrize(
    ("pattern", "rules", "left_out", "saved"),
    [
        ("build/", 5, ["build/a"], ["src/build/a", "scripts/build"]),
        ("build/", 5, [], ["build"]),
        ("**/build/", 5, ["build/a", "src/build/a"], ["scripts/build"]),
        ("[äö]*", 5, ["ärger"], ["über"]),
        ("[äö]*", 4, ["ärger"], ["über"]),
        ("??.log", 5, ["ab.log", "éé.log"], ["é.log"]),
        ("??.log", 4, ["ab.log"], ["é.log", "éé.log"]),
    ],
)
async def test_a_pattern_leaves_out_only_what_it_names(tmp_path, pattern, rules, left_out, saved):
    await (bench := Bench(tmp_path, rules, exclude=[pattern])).undo()
    for name in left_out + saved:
        (bench.path / name).parent.mkdir(parents=True, exist_ok=True)
        (bench.path / name).touch()
    await bench.save()
    await bench.move()
    assert [name for name in left_out + saved if (bench.path / name).exists()] == saved
    await bench.files.remove()


async def test_a_failed_call_is_undone_though_it_passed_a_limit(bench):
    (bench.path / ("d/" * 280)).mkdir(parents=True)
    await bench.undo()
    assert not (bench.path / "d").exists() and (bench.path / "file").read_text() == "old"
