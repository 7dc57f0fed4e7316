"""Finding what has changed in a tree of files since the last look."""

import os
import stat
import time
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple

from msgspec import Struct

from stoker.errors import TooLarge
from stoker.limits import DIRECTORY_FILES_MAX
from stoker.workspace.disk import Cursor, names_in, split
from stoker.workspace.excluding import Exclusion
from stoker.workspace.layers import TOP
from stoker.workspace.watching import Watcher, times_show_writes

TICK_NS, COARSE_TICK_NS = 20_000_000, 2_000_000_000
"""Two writes that are this close may give a file the same times. The second is for file systems
that count in seconds."""
DEPTH_MAX = 256
TIME_NS_MIN, TIME_NS_MAX = -(2**63), 2**64 - 1
"""What a manifest can hold: the years 1677 to 2554."""
_SAVED = (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK, stat.S_IFIFO)


class FileStamp(Struct, array_like=True, frozen=True, gc=False):
    mode: int
    size: int
    mtime_ns: int
    ctime_ns: int
    inode: int
    linked: bool
    """It has more than one name."""

    def is_recent(self, now_ns: int) -> bool:
        return self.ctime_ns > now_ns - (TICK_NS if self.ctime_ns % 10**9 else COARSE_TICK_NS)


class Survey(NamedTuple):
    """What a first scan would find of plain files and folders that have just been made."""

    stamps: dict[bytes, FileStamp]
    size: int
    children: dict[bytes, set[bytes]]
    watched: dict[int, bytes] | None
    """By watch. None if some path has none."""
    newest_ns: int


def _stamp(folder: int, name: bytes) -> FileStamp | None:
    try:
        found = os.lstat(name, dir_fd=folder)
    except FileNotFoundError:
        return None
    size = found.st_size * stat.S_ISREG(mode := found.st_mode)
    linked = found.st_nlink > 1 and not stat.S_ISDIR(mode)
    mtime_ns = min(max(found.st_mtime_ns, TIME_NS_MIN), TIME_NS_MAX)
    return FileStamp(mode, size, mtime_ns, found.st_ctime_ns, found.st_ino, linked)


class ScannedTree:
    """What was below a folder at the last scan, less what is excluded."""

    def __init__(self, top: int, exclusion: Exclusion, expected_files: int) -> None:
        self.stamps: dict[bytes, FileStamp] = {}
        self.size = 0
        self.twins: dict[bytes, bytes] = {}
        """For each name of a file that has several here: the first of them."""
        self.unsavable: set[bytes] = set()
        """Devices and sockets. An old socket would only keep the next server from binding."""
        self.unsure: set[bytes] = set()
        """Files whose stamps may not show what is new, as when read just after a write."""
        self.unproven: list[bytes] = []
        """Where times do not show every write: what the last scan could not rule out."""
        self.watcher = Watcher()
        self._top, self._expected_files = top, expected_files
        self._exclusion, self._trusts_times = exclusion, times_show_writes(top)
        self._children: dict[bytes, set[bytes]] = {}
        self._linked: dict[bytes, int] = {}
        self._changed: set[bytes] = set()
        self._links_changed = False

    def scan(self, open_inodes: Collection[int] = ()) -> set[bytes]:
        """The paths that have come, changed or gone, given the files that are open for writing.
        After it has raised, the tree is useless."""
        now_ns, news = time.time_ns(), self.watcher.take(len(self.stamps) or self._expected_files)
        with Cursor(self._top) as cursor:
            for folder, names in sorted(news.items()) if news is not None else ():
                if folder in self._children:
                    self._look_again(cursor, folder, names)
            for path in (opened := self.paths_of(open_inodes)):
                if path in self.stamps and self._look_at(cursor, path):
                    self._walk(cursor, path)
            if news is None or self._links_changed:  # A write is told to only one of its names.
                self._walk(cursor, b"")
        if not self._trusts_times:
            self.unproven = list(self.stamps) if news is None else opened
        changed, self._changed = self._changed, set()
        if self._links_changed:
            changed |= self._find_twins()
        for path in changed:
            if (stamp := self.stamps.get(path)) and stamp.size and stamp.is_recent(now_ns):
                self.unsure.add(path)
        return changed

    def adopt(self, survey: Survey) -> None:
        """In place of a first scan."""
        self.stamps, self.size, self._children = survey.stamps, survey.size, survey.children
        if not survey.newest_ns % 10**9 or survey.newest_ns > time.time_ns() - TICK_NS:
            now_ns = time.time_ns()
            self.unsure = {path for path, it in self.stamps.items() if it.is_recent(now_ns)}
        self.watcher.adopt(survey.watched)
        self.watcher.watch(self._top, b".", b"")

    def remove_excluded(self) -> None:
        """Call it just after a scan, while no program runs in the tree."""
        with Cursor(self._top, writes=True) as cursor:
            for folder, known in sorted(self._children.items()):
                for name in names_in(cursor.enter(folder)) if folder else ():
                    if (path := folder + b"/" + name) not in known:
                        cursor.remove(path)

    def paths_of(self, inodes: Collection[int]) -> list[bytes]:
        return [path for path, it in self.stamps.items() if it.inode in inodes] if inodes else []

    def take_unsure(self) -> set[bytes]:
        unsure, self.unsure = self.unsure, set()
        return unsure

    def _look_again(self, cursor: Cursor, folder: bytes, names: dict[bytes, bool]) -> None:
        for name, is_new in names.items():
            if path := self._path(folder, name):
                self._changed.add(path)
                if self._look_at(cursor, path) and (is_new or path not in self._children):
                    self._walk(cursor, path)
        if folder:
            self._look_at(cursor, folder)

    def _look_at(self, cursor: Cursor, path: bytes) -> bool:
        stamp = None
        with suppress(FileNotFoundError):
            stamp = self._watch_and_stamp(*cursor.at(path), path)
        return self._note(path, stamp)

    def _watch_and_stamp(self, folder: int, name: bytes, path: bytes) -> FileStamp | None:
        """None if it is absent, or is a folder that is excluded."""
        self.watcher.watch(folder, name, path)
        stamp = _stamp(folder, name)
        if stamp and stat.S_ISDIR(stamp.mode) and self._exclusion.covers(path, is_folder=True):
            return None
        return stamp

    def _walk(self, cursor: Cursor, top: bytes) -> None:
        folders = [top]
        while folders:
            try:
                opened = cursor.enter(folder := folders.pop())
                self.watcher.watch(opened, b".", folder)
                names = names_in(opened)
            except FileNotFoundError:
                self._note(folder, None)
                continue
            gone = self._children.setdefault(folder, set()).copy()
            for name in names:
                if path := self._path(folder, name):
                    gone.discard(path)
                    if self._note(path, self._watch_and_stamp(opened, name, path)):
                        folders.append(path)
            for path in gone:
                self._note(path, None)

    def _path(self, folder: bytes, name: bytes) -> bytes:
        """Empty if it is excluded."""
        if not folder:
            return name * (name == TOP)
        path = folder + b"/" + name
        return b"" if self._exclusion.covers(path) else path

    def _note(self, path: bytes, stamp: FileStamp | None) -> bool:
        """Returns whether it is a folder."""
        is_folder = stamp is not None and stat.S_ISDIR(stamp.mode)
        if stamp == (old := self.stamps.get(path)):
            return is_folder
        self._changed.add(path)
        if not is_folder and path in self._children:
            for child in list(self._children[path]):
                self._note(child, None)
            del self._children[path]
        siblings = self._children[split(path)[0]]
        if old:
            self.size -= old.size
            self.unsavable.discard(path)
            self._links_changed |= self._linked.pop(path, None) is not None
        if stamp is None:
            del self.stamps[path]
            siblings.remove(path)
            return False
        self.stamps[path], self.size = stamp, self.size + stamp.size
        siblings.add(path)
        if stat.S_IFMT(stamp.mode) not in _SAVED:
            self.unsavable.add(path)
        if stamp.linked:
            self._linked[path], self._links_changed = stamp.inode, True
        if len(self.stamps) > DIRECTORY_FILES_MAX:
            raise TooLarge(f"the directory holds over {DIRECTORY_FILES_MAX:,} files: exclude some")
        if is_folder and path.count(b"/") > DEPTH_MAX:
            raise TooLarge(f"the directory's folders nest over {DEPTH_MAX} deep")
        return is_folder

    def _find_twins(self) -> set[bytes]:
        by_inode: dict[int, list[bytes]] = {}
        for path, inode in sorted(self._linked.items()):
            by_inode.setdefault(inode, []).append(path)
        old, self._links_changed = self.twins, False
        self.twins = {path: each[0] for each in by_inode.values() if each[1:] for path in each}
        return {path for path, _ in old.items() ^ self.twins.items()}
