"""Notices a blob folder that is empty or old beside etcd's data, as when it has its own disk.

Both folders hold a number that rises while the member runs, and the blobs' rises first.
"""

import os
from pathlib import Path

from stoker.ledger.supervisor.folder import MemberFolder
from stoker.system.shortages import is_shortage


class BlobCounter:
    def __init__(self, folder: MemberFolder) -> None:
        self._actual = folder.blobs / "counter"
        self._expected = folder.data / "blob-counter"

    def is_behind(self) -> bool:
        return _read(self._expected) > _read(self._actual)

    def advance(self) -> None:
        """It writes in place, which needs no room on the disk. Raises `OSError`."""
        number = max(_read(self._actual), _read(self._expected)) + 1
        _write(self._actual, number)
        _write(self._expected, number)

    def is_writable(self) -> bool:
        """A member whose blob disk is broken could never earn its vote back."""
        try:
            _write(self._actual, _read(self._actual))
        except OSError:
            return False
        return True


def _write(path: Path, number: int) -> None:
    path.parent.mkdir(0o700, exist_ok=True)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600), "wb") as file:
        file.write(number.to_bytes(8))


def _read(path: Path) -> int:
    """Only the low bytes count, so that even a damaged number can rise."""
    try:
        return int.from_bytes(path.read_bytes()[1:8])
    except OSError as error:
        if is_shortage(error):
            raise
        return 0
