"""Makes all of a node's workers import the code that it started with, whatever is on disk by now.

Most modules are imported before the workers are forked. This is for the rest: an import inside a
function, the part of the app's import that each worker runs, and a forker that has to start again.

The app's own source is copied before it is first loaded. An installed library can be too large for
that, so each of its modules is copied when it is first imported. What has changed before it could
be copied, and compiled code that has changed, is refused.
"""

import fcntl
import os
import site
import struct
import sys
import sysconfig
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from importlib.machinery import ExtensionFileLoader, FileFinder, ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from pathlib import Path
from types import CodeType, ModuleType

_SIZES = struct.Struct("QQ")
"""Of a key and its value, which follow."""


class _Store:
    """A file that many processes share, in which the first value of each key stands."""

    def __init__(self, descriptor: int) -> None:
        os.set_inheritable(descriptor, False)
        self._file, self._identity = descriptor, os.fstat(descriptor)
        self._places: dict[str, tuple[int, int]] = {}
        """The size and offset of each key's value."""
        self._end = 0
        self._renew_lock()
        os.register_at_fork(after_in_child=self._renew_lock)

    def _renew_lock(self) -> None:
        self._lock = threading.RLock()

    @property
    def open(self) -> bool:
        """A tool's fork may have closed every descriptor, and used this one's number again."""
        try:
            return os.path.samestat(os.fstat(self._file), self._identity)
        except OSError:
            return False

    def get(self, key: str) -> bytes | None:
        if key not in self._places:
            with self._locked():
                if key not in self._places:
                    return None
        return os.pread(self._file, *self._places[key])

    def first(self, key: str, make: Callable[[], bytes]) -> bytes:
        if (found := self.get(key)) is not None:
            return found
        name, value = os.fsencode(key), make()
        with self._locked():
            if place := self._places.get(key):
                return os.pread(self._file, *place)
            os.ftruncate(self._file, self._end)  # A worker may have died as it wrote.
            os.pwrite(self._file, _SIZES.pack(len(name), len(value)) + name + value, self._end)
        return value

    @contextmanager
    def _locked(self) -> Iterator[None]:
        with self._lock:
            fcntl.lockf(self._file, fcntl.LOCK_EX)
            try:
                self._read_on()
                yield
            finally:
                fcntl.lockf(self._file, fcntl.LOCK_UN)

    def _read_on(self) -> None:
        size = os.fstat(self._file).st_size
        while (at := self._end + _SIZES.size) <= size:
            key_size, value_size = _SIZES.unpack(os.pread(self._file, _SIZES.size, self._end))
            if at + key_size + value_size > size:
                return
            key = os.fsdecode(os.pread(self._file, key_size, at))
            self._places[key] = value_size, at + key_size
            self._end = at + key_size + value_size


class Sources:
    """`descriptor` is of a file that the node keeps for as long as it lives. It starts empty.

    Keys are the paths of files, for their source, and of folders with a slash at the end, to say
    that they held source.
    """

    def __init__(self, descriptor: int) -> None:
        self._store = _Store(descriptor)
        self._began_ns = int(self._store.first("began", lambda: b"%d" % time.time_ns()))
        self._installed = tuple(
            os.path.join(each, "") for each in (*site.getsitepackages(), site.getusersitepackages())
        )
        self._standard = os.path.join(sysconfig.get_path("stdlib"), "")
        self._roots: set[str] | None = None
        """If set, only what is imported by name from these folders is given as it first was."""

    def spare_what_tools_write(self) -> None:
        """From now on, read from disk what is loaded by its path, is reloaded, or is found in a
        folder that is not yet searched. Those are the ways to run code that has been edited."""
        self._roots = set(sys.path)

    def _is_a_tools(self, folder: str, name: str, reloading: bool) -> bool:
        if self._roots is None or folder.startswith(self._installed):
            return False
        for _ in range(name.count(".")):
            folder = os.path.dirname(folder)
        return reloading or folder not in self._roots

    def pin(self, spec: str) -> str:
        """Call it before `load_app`, and give that the result, in which no link can be moved."""
        source, colon, name = spec.partition(":")
        if source.endswith(".py"):
            real = os.fsencode(os.path.realpath(source))
            source = os.fsdecode(self._store.first(f"app {source}", lambda: real))
            self._copy_once(os.path.dirname(source))
        else:
            self._copy_once(os.getcwd())
            for folder in self._installed:
                self._copy_once(folder + source.partition(".")[0])
        for folder in sys.path:
            if os.path.isabs(folder) and not self._is_library(os.path.join(folder, "")):
                self._copy_once(folder)
        return source + colon + name

    def _is_library(self, path: str) -> bool:
        return path.startswith((self._standard, *self._installed))

    def _copy_once(self, root: str) -> None:
        self._store.first(f"copied {root}", lambda: self._copy(root))

    def _copy(self, root: str) -> bytes:
        """It gives up below two folders in a row with no source, so as not to walk through data."""
        folders, seen = [(root, True)], set()
        for folder, look_on in folders:
            with suppress(OSError):
                entries = list(os.scandir(folder))
                files = [each.path for each in entries if each.name.endswith(".py")]
                is_a_venv = folder != root and any(each.name == "pyvenv.cfg" for each in entries)
                if (real := os.path.realpath(folder)) in seen or is_a_venv:
                    continue
                seen.add(real)
                for path in files:
                    with suppress(OSError):
                        self._store.first(path, Path(path).read_bytes)
                holder = folder
                while files and len(holder) >= len(root) and holder != os.sep:
                    self._store.first(os.path.join(holder, ""), bytes)
                    holder = os.path.dirname(holder)
                if files or look_on:
                    inner = (each for each in entries if each.name.isidentifier() and each.is_dir())
                    folders += ((each.path, bool(files)) for each in inner)
        return b""

    def install(self) -> None:
        find, get_code = FileFinder.find_spec, SourceFileLoader.get_code

        def find_first(
            finder: FileFinder, name: str, target: ModuleType | None = None
        ) -> ModuleSpec | None:
            found = find(finder, name, target)
            if self._is_a_tools(finder.path, name, target is not None) or not self._store.open:
                return found
            return self._find(finder.path, name, found)

        def get_first_code(loader: SourceFileLoader, name: str) -> CodeType | None:
            path = loader.get_filename(name)
            pinned = self._roots is None or "pinned" in vars(loader)
            if not (pinned and self._store.open) or self._is_standard(path):
                return get_code(loader, name)
            first = self._store.first(path, Path(path).read_bytes)
            with suppress(OSError, SyntaxError, ValueError):
                if loader.get_data(path) == first:  # Then its cached bytecode will do.
                    code = get_code(loader, name)
                    if loader.get_data(path) == first:
                        return code
            return loader.source_to_code(first, path)

        sys.path_hooks.append(self._open_deleted)
        FileFinder.find_spec = find_first  # type: ignore[assignment, method-assign]
        SourceFileLoader.get_code = get_first_code  # type: ignore[assignment, method-assign]

    def _open_deleted(self, folder: str) -> FileFinder:
        """Python asks this about a folder that it cannot search."""
        if not self._store.open or self._store.get(os.path.join(folder, "")) is None:
            raise ImportError("no such folder", path=folder)
        return FileFinder(folder)

    def _is_standard(self, path: str) -> bool:
        return path.startswith(self._standard) and not path.startswith(self._installed)

    def _find(self, folder: str, name: str, found: ModuleSpec | None) -> ModuleSpec | None:
        """`found` is what the folder has now."""
        stem = os.path.join(folder, name.rpartition(".")[2])
        if self._is_standard(stem):
            return found
        if not (found and isinstance(found.loader, ExtensionFileLoader)):
            for path in (os.path.join(stem, "__init__.py"), f"{stem}.py"):
                if self._store.get(path) is not None:
                    self._store.first(_package_key(name), bytes)
                    return _pinned(name, path)
        if found is None and self._store.get(os.path.join(stem, "")) is not None:
            found = ModuleSpec(name, None)
            found.submodule_search_locations = [stem]
        if found is None or found.origin is None:
            return found
        is_source = isinstance(found.loader, SourceFileLoader)
        if stem.startswith(self._installed) or not is_source:
            self._insist_on_age(name, found.origin)
        # Any other source is new since the node started, so a tool may be rewriting it.
        is_a_librarys = is_source and stem.startswith(self._installed)
        return _pinned(name, found.origin) if is_a_librarys else found

    def _insist_on_age(self, name: str, path: str) -> None:
        """A module that is newer than the node is refused, unless its package was new when met."""
        is_new = os.stat(path).st_ctime_ns > self._began_ns
        was_new = self._store.first(_package_key(name), lambda: bytes(is_new))
        if is_new and not was_new:
            raise ImportError(
                f"{path} has changed since this node started, and would not match the code that "
                "it has loaded. Restart the node",
                name=name,
                path=path,
            )


def _package_key(module: str) -> str:
    """Its value is empty unless the package is newer than the node."""
    return f"package {module.partition('.')[0]}"


def _pinned(name: str, path: str) -> ModuleSpec | None:
    loader = SourceFileLoader(name, path)
    vars(loader)["pinned"] = True
    return spec_from_file_location(name, path, loader=loader)
