"""Files that are whole or absent after a power cut."""

import contextlib
import errno
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO


@contextlib.contextmanager
def durable_file(path: Path, room: Path | None = None) -> Iterator[BinaryIO]:
    """What is written takes the path's place once it is all on disk. Only its owner can read it.

    `room` is a file to write over and use up, so that a full disk need not find a new block.
    Write from start to end. Raises `OSError` if another process is writing the same path.
    """
    draft = room or path.with_name(path.name + ".partial")
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        if not _claim(file, draft):
            raise OSError(errno.EBUSY, "another process is writing it")
        try:
            yield file
            file.truncate()  # Only now, since another writer could take the room that this frees.
            file.flush()
            os.fsync(file.fileno())
            draft.replace(path)
        except BaseException:
            with contextlib.suppress(OSError):
                draft.unlink()
            raise
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def _claim(file: BinaryIO, draft: Path) -> bool:
    """The lock's last holder may have renamed the file since it was opened."""
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return os.path.samestat(os.fstat(file.fileno()), draft.stat())
    except (BlockingIOError, FileNotFoundError):
        return False
