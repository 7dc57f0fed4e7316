"""Real files and real sockets."""

import asyncio
import errno
import fcntl
import os
import socket
import stat
from types import SimpleNamespace

import pytest

from stoker.blobs.files import DiskFiles
from stoker.blobs.interface import BlobMissing
from stoker.blobs.local import FolderBlobs
from stoker.blobs.messages import Get, List, PutBlob
from stoker.blobs.names import name_blob
from stoker.blobs.server import BlobServer
from stoker.blobs.store import Store
from stoker.blobs.wire import serve_connection
from stoker.ledger.supervisor.blob_process import reserve_bytes

NAME = name_blob(3, "a.1", b"text")


async def test_a_folder_keeps_its_blobs_private_and_gives_back_only_whole_ones(tmp_path):
    folder, other = tmp_path / "blobs", name_blob(3, "b.1", b"more")
    await FolderBlobs(folder, "").put({NAME: b"text", other: b"more"})
    (folder / f"{NAME}.7.partial").write_bytes(b"te")
    (folder / other).write_bytes(b"mare")
    store = FolderBlobs(folder, "")
    assert await store.get([NAME]) == [b"text"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.rglob("*")} == {0o600, 0o700}
    with pytest.raises(BlobMissing):
        await store.get([other])
    assert [await store.list([start]) for start in ("3/", "3/a")] == [[NAME, other], [NAME]]
    await store.delete([NAME, other])
    assert not list((folder / "3").iterdir())


@pytest.mark.parametrize(
    "request_",
    [
        Get([NAME.replace("a.1", "../../a")]),
        Get([NAME.replace("-4-", "-100000000-")] * 2),
        List(["../"]),
        PutBlob(blobs={NAME.replace("3/", "../"): b"text"}),
        PutBlob(blobs={NAME: b"test"}),
    ],
)
async def test_a_bad_request_is_refused(tmp_path, request_):
    server = BlobServer(Store(DiskFiles(tmp_path / "blobs"), 0), [], "")
    assert (await server.answer(request_)).error
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("nonsense", [b"GET / HTTP/1.1\r\n", b"\0\0\0\1\xc1", b"\0\0\0\1\x80"])
async def test_nonsense_ends_only_its_connection(nonsense):
    ours, theirs = socket.socketpair()
    with ours:
        ours.sendall(nonsense)
        await asyncio.wait_for(serve_connection(theirs, None, [], pytest.fail), 30)


def test_a_draft_is_synced_through_the_descriptor_that_wrote_it(tmp_path, monkeypatch):
    """Once the kernel has dropped a file that nobody has open, its failed write is forgotten."""

    def fsync(descriptor):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_WRONLY:
            raise OSError(errno.EIO, "a write failed")

    monkeypatch.setattr(os, "fsync", fsync)
    store = Store(files := DiskFiles(tmp_path), 0)
    with pytest.raises(OSError, match="a write failed"):
        store.write({NAME: b"text", name_blob(3, "b.1", b"more"): b"more"})
    assert not len(store) and not files._unsynced and not [*files.scan()]


@pytest.mark.parametrize(
    ("is_mount", "free_gib", "reserve_gib"), [(True, 500, 1), (True, 30, 11.5), (False, 500, 11.5)]
)
def test_a_disk_of_their_own_keeps_no_room_for_etcd(
    tmp_path, monkeypatch, is_mount, free_gib, reserve_gib
):
    free = {tmp_path: 30 << 30, tmp_path / "blobs": free_gib << 30}
    monkeypatch.setattr("shutil.disk_usage", lambda path: SimpleNamespace(free=free[path]))
    monkeypatch.setattr("pathlib.Path.is_mount", lambda _: is_mount)
    assert reserve_bytes(tmp_path / "blobs", 8 << 30) == reserve_gib * (1 << 30)
