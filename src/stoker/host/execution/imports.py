"""Makes all of a host's workers import the same source, even if its file changes between them.

Most modules are imported before the workers are forked. This is for an import inside a function.
"""

import fcntl
import os
import struct
from importlib.machinery import SourceFileLoader
from types import CodeType

_SIZES = struct.Struct("QQ")
"""Of a path and its source, which follow."""


class LateImports:
    """`descriptor` is of a file that the host keeps, with each source as it was first imported."""

    def __init__(self, descriptor: int) -> None:
        os.set_inheritable(descriptor, False)
        self._file = descriptor
        self._places: dict[bytes, tuple[int, int]] = {}
        """The size and offset of each path's source."""
        self._end = 0

    def install(self) -> None:
        usual = SourceFileLoader.get_code

        def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
            source = loader.get_data(path := loader.get_filename(name))
            first = self._first(os.fsencode(path), source)
            return usual(loader, name) if first == source else loader.source_to_code(first, path)

        SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]

    def _first(self, path: bytes, source: bytes) -> bytes:
        fcntl.lockf(self._file, fcntl.LOCK_EX)
        try:
            self._read_on()
            if place := self._places.get(path):
                return os.pread(self._file, *place)
            os.ftruncate(self._file, self._end)  # A worker may have died as it wrote.
            os.pwrite(self._file, _SIZES.pack(len(path), len(source)) + path + source, self._end)
            return source
        finally:
            fcntl.lockf(self._file, fcntl.LOCK_UN)

    def _read_on(self) -> None:
        size = os.fstat(self._file).st_size
        while (at := self._end + _SIZES.size) <= size:
            path_size, source_size = _SIZES.unpack(os.pread(self._file, _SIZES.size, self._end))
            if at + path_size + source_size > size:
                return
            self._places[os.pread(self._file, path_size, at)] = source_size, at + path_size
            self._end = at + path_size + source_size
