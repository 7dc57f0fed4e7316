"""What can happen to a ledger member's folder."""

import contextlib
import shutil
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from stoker.bench.faults import slow_syncs
from stoker.bench.faults.privacy import require_own_namespaces, run

_SMALL_DISK = "size=8g"
"""A ceiling: the file system takes memory only for what it holds."""


class Disks:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._copies = folder / "disks-at-start"
        self._slowed: Counter[str] = Counter()

    def slowable(self, name: str) -> list[str]:
        """The start of the command of a member whose disk may be made slow."""
        return slow_syncs.prefix(self._folder.resolve() / f"{name}.slow")

    @contextlib.contextmanager
    def slow(self, name: str) -> Iterator[None]:
        flag = self._folder / f"{name}.slow"
        flag.touch()
        self._slowed[name] += 1
        try:
            yield
        finally:
            self._slowed[name] -= 1
            if not self._slowed[name]:
                flag.unlink()

    @contextlib.contextmanager
    def fillable(self, name: str) -> Iterator[None]:
        """Put the folder on a file system of its own, in memory, before its member starts."""
        require_own_namespaces()
        path = self._folder / name
        path.mkdir(parents=True, exist_ok=True)
        run("mount", "-t", "tmpfs", "-o", _SMALL_DISK, "tmpfs", str(path))
        try:
            yield
        finally:
            run("umount", "--lazy", str(path))

    @contextlib.contextmanager
    def full(self, name: str) -> Iterator[None]:
        """Leave no free block. Blocks that are already allocated can still be written."""
        path = self._folder / name
        usage = shutil.disk_usage(path)
        run("mount", "-o", f"remount,size={usage.used + (1 << 24)}", "tmpfs", str(path))
        ballast = path / "ballast"
        with contextlib.suppress(OSError), ballast.open("wb", buffering=0) as file:
            while file.write(bytes(4096)):
                pass
        try:
            yield
        finally:
            ballast.unlink(missing_ok=True)
            run("mount", "-o", f"remount,{_SMALL_DISK}", "tmpfs", str(path))

    def copy(self, name: str) -> None:
        shutil.copytree(self._folder / name, self._copies / name)

    def wipe(self, name: str) -> None:
        """The folder itself stays, as a mount point would."""
        for path in (self._folder / name).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def roll_back(self, name: str) -> None:
        self.wipe(name)
        shutil.copytree(self._copies / name, self._folder / name, dirs_exist_ok=True)
