"""A file that many processes share, in which the first value of each key stands."""

import fcntl
import os
import struct
import tempfile
import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress

_SIZES = struct.Struct("QQ")
"""A record's header: the sizes of its key and its value, which follow."""


def nameless_file() -> int:
    """The descriptor of a new, empty store."""
    if hasattr(os, "memfd_create"):
        return os.memfd_create("stoker")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


class FileStore:
    """A process that cannot add to it goes on without: it may have a limit on the size of files,
    or a descriptor that only reads."""

    def __init__(self, descriptor: int) -> None:
        os.set_inheritable(descriptor, False)
        self.descriptor, self._identity = descriptor, os.fstat(descriptor)
        self._places: dict[str, tuple[int, int]] = {}
        """The size and offset of each key's value."""
        self._end = 0
        self._renew_lock()
        os.register_at_fork(after_in_child=self._renew_lock)

    def _renew_lock(self) -> None:
        self._lock = threading.RLock()

    def _size(self) -> int | None:
        """Return its size, or None in a fork that closed it and may have reused its number."""
        with suppress(OSError):
            if os.path.samestat(status := os.fstat(self.descriptor), self._identity):
                return status.st_size
        return None

    def __contains__(self, key: str) -> bool:
        if key not in self._places:
            self.refresh()
        return key in self._places

    def __iter__(self) -> Iterator[str]:
        self.refresh()
        return iter(list(self._places))

    def get(self, key: str) -> bytes | None:
        if key not in self or self._size() is None:
            return None
        return os.pread(self.descriptor, *self._places[key])

    def first(self, key: str, value: bytes) -> bytes:
        self.add({key: value})
        return value if (found := self.get(key)) is None else found

    def add(self, values: Mapping[str, bytes]) -> None:
        if self._size() is None or not fcntl.fcntl(self.descriptor, fcntl.F_GETFL) & os.O_ACCMODE:
            return
        with suppress(OSError), self._locked(fcntl.LOCK_EX):
            os.ftruncate(self.descriptor, self._end)  # A worker may have died as it wrote.
            for key, value in values.items():
                if key not in self._places:
                    name = os.fsencode(key)
                    record = _SIZES.pack(len(name), len(value)) + name + value
                    if os.pwrite(self.descriptor, record, self._end) < len(record):
                        return
                    self._end += len(record)
                    self._places[key] = len(value), self._end - len(value)

    def refresh(self) -> None:
        """Learn of the keys that other processes have added."""
        if self._size() not in (None, self._end):
            with self._locked(fcntl.LOCK_SH):
                pass

    @contextmanager
    def _locked(self, how: int) -> Iterator[None]:
        with self._lock:
            fcntl.lockf(self.descriptor, how)
            try:
                self._read_on()
                yield
            finally:
                fcntl.lockf(self.descriptor, fcntl.LOCK_UN)

    def _read_on(self) -> None:
        size = os.fstat(self.descriptor).st_size
        while (at := self._end + _SIZES.size) <= size:
            key_size, value_size = _SIZES.unpack(os.pread(self.descriptor, _SIZES.size, self._end))
            if at + key_size + value_size > size:
                return
            key = os.fsdecode(os.pread(self.descriptor, key_size, at))
            self._places[key] = value_size, at + key_size
            self._end = at + key_size + value_size
