"""One member's copies: a file for each blob, in a folder for each shard.

Names with the same body are hard links to one file. The file system counts them, so each session
deletes only its own names, and a body is lost only with the last of them.
"""

import errno
import logging
import threading
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import count, takewhile

from stoker.blobs.batch import FileBatches
from stoker.blobs.bodies import Bodies
from stoker.blobs.files import Files
from stoker.blobs.index import Index
from stoker.blobs.interface import BlobSpace, Spans
from stoker.blobs.names import body_of, is_whole, parse_name, shard_of_prefix
from stoker.system.shortages import is_shortage

log = logging.getLogger(__name__)

FREE_BYTES_MIN = 256 << 20
"""More than etcd needs to start."""
_ALWAYS_FREE_SHARE = 3 / 4
"""Of the reserve. Even this much of `FREE_BYTES_MIN` lets etcd start."""
NO_ROOM = (errno.ENOSPC, errno.EDQUOT)
_CANNOT_LINK = (errno.ENOENT, errno.EMLINK, errno.EXDEV, errno.EPERM, errno.EOPNOTSUPP)
"""Its last name has just been erased, it has all the links that it may, or the disk has none."""
_DRAFT = ".partial"
_FILE_LOCKS = 256
_GENERATION_WRITES = 4096
"""A member that catches up copies the newest generation first, and each one folder by folder."""
_ABSENT = (FileNotFoundError, NotADirectoryError, IsADirectoryError)


class Store:
    """Calls block, and may come from several threads.

    A deletion is only noted in memory, and the file stays readable until `erase`. So a restart
    takes recent deletions back, which is always safe: the shard's owner deletes them again.
    """

    def __init__(
        self, files: Files, reserve_bytes: int, batches: FileBatches | None = None
    ) -> None:
        self._files = files
        self._batches = batches or FileBatches(files)
        self._reserve_bytes = reserve_bytes
        self._lock = threading.Lock()
        """For what is in memory. It is never held across a system call."""
        self._file_locks = [threading.Lock() for _ in range(_FILE_LOCKS)]
        self._held = Index()
        self._bodies = Bodies()
        """Of the held names."""
        self._checked: set[tuple[str, int]] = set()
        """The bodies that were lately found whole, each with its file's identity."""
        self._damaged = Index()
        """Their files stay until they are replaced or deleted, in case they are the last ones."""
        self.read_errors: dict[str, str] = {}
        """Why some of `_damaged` could not be read. Their files may yet be whole."""
        self._deleted: dict[str, float] = {}
        """When each was deleted, oldest first. Their files are still there."""
        self._erased: dict[str, float] = {}
        """The same without a file. They are not copied back from a member that still has them."""
        self._cleared: set[str] = set()
        """Those of `_deleted` whose shard has left. It may return, so they are copied back."""
        self._unlinked: set[str] = set()
        """Those of `_deleted` whose erasure frees no room, since their body has other names."""
        self._deleted_bytes = self._arriving_bytes = 0
        self._folders: set[str] = set()
        self._drafts = count()
        self.damage_found = self.writes = 0
        self._last_writes: dict[str, int] = {}
        """By folder."""
        doubtful = list[str]()
        for paths, its_doubtful in self._batches.survey():
            doubtful += its_doubtful
            for path in paths:
                try:  # noqa: SIM105, since `suppress` would add a second to a million.
                    files.remove(path) if path.endswith(_DRAFT) else self._hold(path)
                except (ValueError, OSError):
                    pass
        self._check_sizes(filter(self._held.__contains__, doubtful))

    def _hold(self, name: str, generation: int = 0) -> None:
        self._held.add(name, generation)
        self._bodies.add(name)

    def _release(self, name: str) -> None:
        self._held.discard(name)
        self._bodies.discard(name)

    def forget_checks(self) -> None:
        """Have each body read again before it is next linked."""
        self._checked.clear()

    def check_folders(self) -> None:
        """Notice a folder that was emptied or swapped, by looking at one file in each."""
        with self._lock:
            samples = self._held.oldest()
        if not all(map(self._has_its_size, samples)):
            self._check_sizes(self.names())

    def _check_sizes(self, names: Iterable[str]) -> None:
        for name in names:
            if not self._has_its_size(name):
                self._note_damage(name)

    def _has_its_size(self, name: str) -> bool:
        try:
            return self._files.size(name) == parse_name(name).size
        except OSError as error:
            return not isinstance(error, _ABSENT)  # A read will tell.

    def _note_damage(self, name: str) -> None:
        """Its links are damaged with it. They are then mended together, and stay one file."""
        with self._lock:
            twins = self._bodies.twins(name)
        if twins and (identity := self._identity(name)):
            twins = [each for each in twins if self._identity(each) == identity]
        else:
            twins = []
        with self._lock:
            if name in self._held:
                log.warning("this copy of the blob %s is damaged or gone", name)
                self.damage_found += 1
                self._checked.clear()
                for each in filter(self._held.__contains__, [name, *twins]):
                    self._release(each)
                    self._damaged.add(each)

    def _identity(self, name: str) -> int:
        """0 if the file cannot be seen."""
        with suppress(OSError):
            return self._files.identity(name)
        return 0

    def _file_lock(self, name: str) -> threading.Lock:
        """Orders a file's arrival against its erasure. Take it before `_lock`."""
        return self._file_locks[hash(name) % _FILE_LOCKS]

    def write(
        self, blobs: Mapping[str, bytes], use_reserve: bool = False, is_copy: bool = False
    ) -> None:
        """Returns once they would outlast a power cut. Raises `OSError` or `ValueError`."""
        for name, data in blobs.items():
            if parse_name(name).size != len(data) or not is_whole(name, data):
                raise ValueError(f"{name} is not the name of these bytes")
        left = list(blobs)
        while left := self.link(left, is_copy):
            firsts = {name: blobs[name] for name in {body_of(n) or n: n for n in left}.values()}
            self._write_files(firsts, use_reserve, is_copy)
            left = [name for name in left if name not in firsts]

    def link(self, names: Iterable[str], is_copy: bool = False) -> list[str]:
        """Hold each name whose body is here under another, as durably as a write. Returns the rest.
        Raises `OSError` or `ValueError`."""
        sources = {name: self._sound_twin(name) for name in names}
        links = {name: source for name, source in sources.items() if source and parse_name(name)}
        try:
            self._write_durably(links, is_copy)
        except OSError as error:
            if error.errno not in _CANNOT_LINK:
                raise
            links = {}
        return [name for name in sources if name not in links]

    def _sound_twin(self, name: str) -> str:
        """A link to a rotten file would be confirmed as a copy, so the file is read first."""
        tried = ""
        while (twin := self._twin(name)) and twin != tried:
            mark, tried = (body_of(name), self._identity(twin)), twin
            if mark in self._checked or self._read_file(twin) is not None:
                self._checked.add(mark)
                return twin
        return ""

    def _twin(self, name: str) -> str:
        with self._lock:
            return self._bodies.twin(name)

    def _write_files(self, blobs: Mapping[str, bytes], use_reserve: bool, is_copy: bool) -> None:
        size = sum(map(len, blobs.values()))
        with self._lock:
            self._arriving_bytes += size
        try:
            self._make_room(_ALWAYS_FREE_SHARE if use_reserve else 1)
            self._write_durably(blobs, is_copy)
        finally:
            with self._lock:
                self._arriving_bytes -= size

    def _make_room(self, free_share: float) -> None:
        """Deleted files go early, even under a backup, which then starts again."""
        while self._stored_bytes + self._arriving_bytes > self.space(free_share).quota_bytes:
            with self._lock:
                oldest = next(iter(self._deleted.values()), None)
            if oldest is None:
                raise OSError(errno.ENOSPC, "the rest of the disk is kept for the ledger")
            self.erase(oldest)

    def _write_durably(self, blobs: Mapping[str, bytes | str], is_copy: bool) -> None:
        """Each name has its bytes, or another name to link to."""
        files, folders = self._files, sorted({name.partition("/")[0] for name in blobs})
        drafts = {name: f"{name}.{next(self._drafts)}{_DRAFT}" for name in blobs}
        try:
            if new := [folder for folder in folders if folder not in self._folders]:
                for folder in new:
                    files.make_folder(folder)
                files.sync("")
                self._folders.update(new)
            self._batches.write_synced({draft: blobs[name] for name, draft in drafts.items()})
            for name, draft in drafts.items():
                with self._file_lock(name):
                    files.rename(draft, name)
                    self._note_arrival(name, is_copy)
                if isinstance(blobs[name], str):
                    with suppress(FileNotFoundError):  # It stays if the two were one file already.
                        files.remove(draft)
            self._batches.sync_folders(folders)
        except OSError:
            self._folders.difference_update(folders)  # They may have been removed.
            for draft in drafts.values():
                with suppress(OSError):
                    files.remove(draft)
            raise

    def _note_arrival(self, name: str, is_copy: bool) -> None:
        with self._lock:
            self._last_writes[name.partition("/")[0]] = self.writes = self.writes + 1
            self._forget(name)
            self._hold(name, 0 if is_copy else 1 + self.writes // _GENERATION_WRITES)

    def _forget(self, name: str) -> None:
        self._release(name)
        self._damaged.discard(name)
        self.read_errors.pop(name, None)
        self._cleared.discard(name)
        self._erased.pop(name, None)
        if self._deleted.pop(name, None) is not None and name not in self._unlinked:
            self._deleted_bytes -= parse_name(name).size
        self._unlinked.discard(name)

    def read(self, names: Sequence[str], background: bool = False) -> dict[str, bytes]:
        """Read the blobs of which this member has a whole copy. A `background` read leaves nothing
        in the page cache, from which it would otherwise push etcd's file."""
        held = [name for name in names if name in self._held] if background else []
        read = self._batches.read_uncached(held)
        whole = {name: data for name, data in read.items() if is_whole(name, data)}
        found = ((name, whole[name] if name in whole else self._read(name)) for name in names)
        return {name: data for name, data in found if data is not None}

    def peek(self, name: str, spans: Spans) -> list[bytes]:
        """Damage is left for a whole read to find."""
        size = parse_name(name).size
        spans = [(min(max(start, 0), size), min(max(start, end, 0), size)) for start, end in spans]
        if sum(end - start for start, end in spans) <= size:
            with suppress(OSError):
                if held := name if name in self._held else self._twin(name):
                    return self._files.read_spans(held, spans)
        return []

    def _read(self, name: str) -> bytes | None:
        """Any name with its body will do. So a manifest can keep the names that it was made with,
        whichever session holds its layers now."""
        data = self._read_file(name)
        return self._read_file(twin) if data is None and (twin := self._sound_twin(name)) else data

    def _read_file(self, name: str) -> bytes | None:
        parse_name(name)
        expected, cause = name in self._held, ""
        try:
            if is_whole(name, data := self._files.read(name)):
                if not expected:
                    with self._file_lock(name), self._lock:
                        if self.lacking([name]):  # Someone has put the file back.
                            self._forget(name)
                            self._hold(name)
                return data
        except OSError as error:
            if is_shortage(error):
                raise
            if not isinstance(error, _ABSENT):
                cause = error.strerror or repr(error)
        if expected:
            self._note_damage(name)
        with self._lock:
            if cause and name in self._damaged:
                self.read_errors[name] = cause
            else:
                self.read_errors.pop(name, None)
        return None

    def retry_reads(self) -> None:
        """Take back the files that can be read again."""
        for name in self.read_errors.copy():
            self._read(name)

    def starting_with(self, prefixes: Sequence[str]) -> list[str]:
        found: list[str] = []
        for prefix in prefixes:
            shard = shard_of_prefix(prefix)
            with self._lock:
                names = self._held.in_shard(shard) + self._damaged.in_shard(shard)
            found += (name for name in names if name.startswith(prefix))
        return found

    def delete(self, names: Iterable[str], now: float, writes: int | None = None) -> None:
        for name in names:
            with self._lock:
                if writes is not None and self._last_writes.get(name.partition("/")[0], 0) > writes:
                    continue
                if name in self._held or name in self._damaged:
                    self._forget(name)
                    self._deleted[name] = now
                    if self._bodies.twin(name):
                        self._unlinked.add(name)
                    else:
                        self._deleted_bytes += parse_name(name).size
                    if writes is not None:
                        self._cleared.add(name)

    def erase(self, deleted_by: float) -> None:
        """Remove the files of what was deleted at or before this time."""
        for name in self._oldest(self._deleted, deleted_by):
            with self._file_lock(name):
                if (deleted_at := self._deleted.get(name)) is None:
                    continue
                with suppress(OSError):
                    self._files.remove(name)
                with self._lock:
                    cleared = name in self._cleared
                    self._forget(name)
                    if not cleared:
                        self._erased[name] = deleted_at

    def deleted_among(self, names: Iterable[str]) -> list[str]:
        """Those that it knows to be needed no more."""
        gone = (name for name in names if name in self._deleted or name in self._erased)
        return [name for name in gone if name not in self._cleared]

    def pass_over(self, names: Iterable[str], now: float) -> None:
        """Do not copy these, which another member knows to be deleted. It removes no file."""
        for name in names:
            with self._lock:
                if name not in self._damaged and name not in self._cleared and self.lacking([name]):
                    self._erased[name] = now

    def forget_erased(self, deleted_by: float) -> None:
        for name in self._oldest(self._erased, deleted_by):
            with self._lock:
                self._erased.pop(name, None)

    def _oldest(self, times: dict[str, float], until: float) -> list[str]:
        with self._lock:
            return list(takewhile(lambda name: times[name] <= until, times))

    @property
    def _stored_bytes(self) -> int:
        return self._held_bytes + self._deleted_bytes

    @property
    def _held_bytes(self) -> int:
        return self._held.size_bytes - self._bodies.shared_bytes

    def space(self, free_share: float = 1) -> BlobSpace:
        """Blobs leave this share of the reserve free. On a small disk the reserve is half."""
        room = self._files.free_bytes() + self._stored_bytes
        left_free = max(FREE_BYTES_MIN, min(self._reserve_bytes, room // 2))
        return BlobSpace(self._held_bytes, max(0, room - int(free_share * left_free)))

    def __contains__(self, name: str) -> bool:
        return name in self._held

    def __len__(self) -> int:
        with self._lock:
            return len(self._held)

    def names(self) -> list[str]:
        with self._lock:
            return list(self._held)

    def names_to_scrub(self) -> list[str]:
        """One name of each file. A link that has gone counts as a file of its own."""
        files: dict[object, str] = {}
        for name in self.names():
            identity = self._identity(name) if self._twin(name) else 0
            files.setdefault((body_of(name), identity) if identity else name, name)
        return list(files.values())

    def digests(self) -> list[int]:
        return list(self._held.digests)

    def differences(self, digests: Sequence[int], start: int) -> tuple[dict[str, int], int]:
        with self._lock:
            return self._held.differences(digests, start)

    def lacking(self, names: Iterable[str]) -> list[str]:
        """Pick out the names, of another member's, that this one should copy."""
        known = self._held, self._deleted, self._erased
        return [
            name
            for name in names
            if name in self._cleared or not any(name in each for each in known)
        ]
