"""A supervisor that has no file descriptors left for a while."""

import errno
import resource
from pathlib import Path

import psutil
import pytest

from stoker.ledger.supervisor.folder import MemberFolder
from tests.ledger.test_supervisor import assert_whole


@pytest.mark.parametrize("etcd_dies", [False, True])
async def test_a_supervisor_outlasts_a_shortage_of_files(trio, until, etcd_dies):
    name = trio.members[1]
    await trio.write(5)
    supervisor = psutil.Process(trio.children[name].pid)
    etcd, _ = supervisor.children()
    log = trio.data / "logs" / f"{name}.log"
    limits = supervisor.rlimit(resource.RLIMIT_NOFILE)
    supervisor.rlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    if etcd_dies:
        etcd.kill()
    await until(lambda: log.read_text().count("after a shortage") >= 3)
    await trio.write(5)
    supervisor.rlimit(resource.RLIMIT_NOFILE, limits)
    await assert_whole(trio, name)
    assert supervisor.status() != psutil.STATUS_ZOMBIE
    assert (etcd in supervisor.children()) != etcd_dies


def test_a_stamp_that_cannot_be_opened_is_not_taken_for_a_blank_one(tmp_path, monkeypatch):
    def no_files(*_):
        raise OSError(errno.EMFILE, "Too many open files")

    (folder := MemberFolder(tmp_path)).data.mkdir()
    folder.amend_stamp(founding="first")
    with monkeypatch.context() as patch, pytest.raises(OSError, match="open files"):
        patch.setattr(Path, "read_bytes", no_files)
        folder.amend_stamp(members=3)
    assert folder.read_stamp().founding == "first"
