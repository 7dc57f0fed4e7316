"""A node's copies of code, each as the node first met it."""

import os
import site
import sys
import sysconfig
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import EXTENSION_SUFFIXES
from types import ModuleType

from xxhash import xxh3_64_hexdigest

from stoker.workflow.filestore import FileStore

CODE_SUFFIXES = (".py", *EXTENSION_SUFFIXES)
SITES = (*site.getsitepackages(), site.getusersitepackages())
_INSTALLED = tuple(os.path.join(each, "") for each in SITES)
_STANDARD = os.path.join(sysconfig.get_path("stdlib"), "")
_HEAD_BYTES = 4096
"""The start of a compiled file has the places of its parts, and the digest of its build."""


def is_installed(path: str) -> bool:
    return path.startswith(_INSTALLED)


def is_standard(path: str) -> bool:
    return path.startswith(_STANDARD) and not is_installed(path)


def read_code(path: str) -> bytes | None:
    """Source is read whole. Of compiled code, only enough to tell it from another build."""
    with suppress(OSError), open(path, "rb") as file:
        if not path.endswith(tuple(EXTENSION_SUFFIXES)):
            return file.read()
        return b"%d " % os.fstat(file.fileno()).st_size + file.read(_HEAD_BYTES)
    return None


def loaded_modules() -> Iterator[tuple[str, str]]:
    """The name and file of each module. A lazy module is not woken."""
    for name, module in list(sys.modules.items()):
        if issubclass(type(module), ModuleType):
            path = object.__getattribute__(module, "__dict__").get("__file__")
            if isinstance(path, str) and os.path.isabs(path) and not is_standard(path):
                yield name, path


def code_digest(package: str) -> str:
    """Return a digest of the app's package, and of the loaded code that is not installed. Paths
    are left out, since a rollback may put the same code in another folder."""
    modules = ((name.partition(".")[0], path) for name, path in sorted(loaded_modules()))
    paths = (
        path
        for top, path in modules
        if top == package
        or not (is_installed(path) or top in ("stoker", "__main__", "__mp_main__"))
    )
    return xxh3_64_hexdigest(b"\0".join(read_code(path) or b"" for path in paths))


class Copies:
    """In the store, a file's path is the key of its code. A folder's, with a slash at the end, is
    that of the names in it that are code or hold some."""

    def __init__(self, store: FileStore) -> None:
        self._store = store
        self._walked: set[str] = set()
        """A process that cannot add to the store would walk a package again for each module."""

    def code(self, path: str) -> bytes | None:
        return self._store.get(os.path.normpath(path))

    def names_in(self, folder: str) -> set[str] | None:
        listed = self._store.get(os.path.join(os.path.normpath(folder), ""))
        return None if listed is None else set(os.fsdecode(listed).split("/"))

    def has_folder(self, real_path: str) -> bool:
        return f"folder {real_path}" in self._store

    def changed_code(self) -> str | None:
        """A file that is no longer as it was copied, or a module that a package has gained."""
        for path in filter(os.path.isabs, self._store):
            folder, name = os.path.split(path)
            if name and self.code(path) != read_code(path):
                return path
            for other in os.listdir(folder) if name == "__init__.py" else ():
                if other.endswith(".py") and self._is_new(added := os.path.join(folder, other)):
                    return added
        return None

    def _is_new(self, path: str) -> bool:
        names = self.names_in(os.path.dirname(path))
        return names is not None and os.path.basename(path) not in names and os.path.isfile(path)

    def take_with_package(self, path: str, module: str) -> None:
        """Copy a module's file, and the whole of the package that it is part of."""
        if is_standard(path) or (key := os.path.normpath(path)) in self._store:
            return
        folder = os.path.dirname(path)
        package = folder if "." in module else None
        while os.path.isfile(os.path.join(folder, "__init__.py")) and folder != os.sep:
            if folder in SITES:  # A careless distribution can leave such a file there.
                break
            package, folder = folder, os.path.dirname(folder)
        if package:
            self.take_folder(package)
        if key not in self._store and (code := read_code(path)) is not None:
            self._store.add({key: code})

    def take_folder(self, root: str) -> None:
        """Copy a folder's code. It stops below two folders with none, which may be data."""
        if (done := f"copied {os.path.normpath(root)}") in self._walked or done in self._store:
            return
        names: dict[str, set[str]] = {}
        folders, seen = [(root := root.rstrip(os.sep) or os.sep, True)], set()
        values = {}
        for folder, look_on in folders:
            with suppress(OSError):
                entries = list(os.scandir(folder))
                is_a_venv = folder != root and any(each.name == "pyvenv.cfg" for each in entries)
                if (real := os.path.realpath(folder)) in seen or is_a_venv:
                    continue
                seen.add(real)
                files = [e.path for e in entries if e.name.endswith(CODE_SUFFIXES) and e.is_file()]
                for path in files:
                    if (code := read_code(path)) is not None:
                        values[os.path.normpath(path)] = code
                        while path != root:
                            path, name = os.path.split(path)
                            names.setdefault(path, set()).add(name)
                if files or look_on:
                    inner = (each for each in entries if each.name.isidentifier() and each.is_dir())
                    folders += ((each.path, bool(files)) for each in inner)
        for folder, held in names.items():
            values[os.path.join(os.path.normpath(folder), "")] = os.fsencode("/".join(held))
            values[f"folder {os.path.realpath(folder)}"] = b""
        self._store.add({**values, done: b""})
        self._walked.add(done)
