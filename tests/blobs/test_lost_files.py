"""A file that is cut short, gone or unreadable is no copy, and an error is no absence."""

import asyncio
import errno

import pytest

from stoker.blobs.files import DiskFiles
from stoker.blobs.interface import BlobMissing, BlobsUnavailable
from stoker.blobs.local import FolderBlobs
from stoker.blobs.names import name_blob
from stoker.blobs.server import COMPARE_EVERY_S
from stoker.blobs.store import Store
from tests.blobs.test_store import simulated, stored
from tests.blobs.trial import Rig

NAME = name_blob(3, "a", b"text")


def fail_to_read(*_):
    raise OSError(errno.EIO, "Input/output error")


def test_a_file_that_was_cut_short_is_lacking_from_the_start(tmp_path):
    Store(DiskFiles(tmp_path), 0).write({NAME: b"text"})
    (tmp_path / NAME).write_bytes(b"te")
    assert Store(DiskFiles(tmp_path), 0).lacking([NAME]) == [NAME]


@simulated
async def test_a_member_that_is_emptied_as_it_runs_is_not_caught_up_until_it_has_copied_again():
    store, blobs = await stored(rig := Rig(), 100, 200)
    await asyncio.sleep(3 * COMPARE_EVERY_S)
    emptied, second, third = rig.members
    with second.stopped(), third.stopped():
        for name in blobs:
            emptied.disk.remove(name)
        await asyncio.sleep(3 * COMPARE_EVERY_S)
        assert not (await store.members())[emptied.name].caught_up
    await asyncio.sleep(3 * COMPARE_EVERY_S)
    assert (await store.members())[emptied.name].caught_up
    assert sorted(emptied.disk.scan()) == sorted(blobs)


@simulated
async def test_the_only_copy_outlasts_an_error_in_reading_it(monkeypatch):
    store, blobs = await stored(rig := Rig(), 100)
    holder, *others = rig.members
    for member in others:
        member.disk.remove(*blobs)
    with monkeypatch.context() as patch, pytest.raises(BlobsUnavailable, match="output") as failure:
        patch.setattr(holder.disk, "read", fail_to_read)
        await store.get([*blobs])
    assert not isinstance(failure.value, BlobMissing)
    await asyncio.sleep(4 * COMPARE_EVERY_S)
    assert [list(member.disk.scan()) for member in others] == [[*blobs]] * 2


async def test_an_error_in_reading_a_folder_is_no_absence(tmp_path, monkeypatch):
    await (store := FolderBlobs(tmp_path, "")).put({NAME: b"text"})
    monkeypatch.setattr(DiskFiles, "read", fail_to_read)
    with pytest.raises(BlobsUnavailable, match="output error") as failure:
        await store.get([NAME])
    assert not isinstance(failure.value, BlobMissing)


@simulated
async def test_a_rotten_file_is_no_copy_when_a_member_is_replaced():
    store, written = await stored(rig := Rig(), 100)
    ((name, data),) = written.items()
    await asyncio.sleep(COMPARE_EVERY_S)
    rig.members[0].disk.write(name, bytes(100))
    await store.await_copies()
    assert rig.members[0].disk.read(name) == data
