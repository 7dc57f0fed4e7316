"""Makes all of a node's workers import the code that it started with, whatever is on disk by now.

Most modules are imported before the workers are forked. This is for the rest: an import inside a
function, the part of the app's import that each worker runs, and a forker that has to start again.

Python's finders and loaders, and the app's, work as ever. Only the files that they see are changed:
where the node has a copy, they see that, unless a tool has written the file.
"""

import inspect
import io
import json
import linecache
import os
import pkgutil
import stat
import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib import _bootstrap_external
from importlib.machinery import ExtensionFileLoader, FileFinder, ModuleSpec, SourceFileLoader
from importlib.util import decode_source
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

from stoker.errors import ConfigError
from stoker.workflow.app import App
from stoker.workflow.copies import (
    SITES,
    Copies,
    is_installed,
    is_standard,
    loaded_modules,
    note_loading,
    read_code,
)
from stoker.workflow.edits import Edits
from stoker.workflow.filestore import FileStore
from stoker.workflow.loading import load_app


class Sources:
    """`descriptor` is of a file that the node keeps for as long as it lives. It starts empty.

    `marks` is given where tools run: the folder in which nodes note what those have written.
    """

    def __init__(self, descriptor: int, marks: str = "") -> None:
        self.store = FileStore(descriptor)
        self._copies = Copies(self.store)
        self._edits = Edits(self.store, self._copies, marks) if marks else None
        self.folder = os.fsdecode(self.store.get("cwd") or self.store.first("cwd", os.getcwdb()))
        """The working directory that the node started in, which may be gone."""
        self._change_what_finders_see()
        self._change_what_loaders_see()
        self._change_what_tracebacks_see()

    def pin(self, spec: str) -> str:
        """Copy the app's code. Give `load` the result, in which no link can be moved."""
        self._copy_what_is_in_reach()
        for project in _editable_projects():
            self._copies.take_folder(project)
        source, colon, name = spec.partition(":")
        if source.endswith(".py"):
            key = f"app {source}"
            real = self.store.get(key) or self.store.first(key, os.fsencode(Path(source).resolve()))
            source = os.fsdecode(real)
            folder = os.path.dirname(source)
        else:
            folder = self.folder
        self._copies.take_folder(folder)
        if self._edits:
            self._edits.marks.share_beside(folder)
        return source + colon + name

    def load(self, spec: str) -> App:
        app = load_app(spec, self.folder)
        if self._edits and (path := self._edits.another_releases_data()):
            raise ConfigError(
                f"the app's import reads {path}, which has changed along with its code since this "
                "node started. Restart the node"
            )
        self._copy_what_is_in_reach()
        return app

    def tools_begin(self) -> None:
        if self._edits:
            self._edits.app_is_loaded()

    def _copy_what_is_in_reach(self) -> None:
        for entry in sys.path:
            folder = os.path.join(self.folder, entry, "")
            if entry and not (is_installed(folder) or is_standard(folder)):
                self._copies.take_folder(folder)
        for name, path in loaded_modules():
            self._copies.take_with_package(path, name)

    def _is_a_tools(self, path: str, module: str = "") -> bool:
        return self._edits is not None and self._edits.made(path, module)

    def _kept(self, path: str, module: str) -> tuple[bytes | None, bool]:
        """The copy that stands for this module's file, if any, and whether the file differs."""
        if is_standard(path):
            return None, False
        if module and (is_installed(path) or not (self._edits and self._edits.in_tools)):
            self._copies.take_with_package(path, module)
        kept = self._copies.code(path)
        differs = kept is not None and kept != read_code(path)
        return (None, False) if differs and self._is_a_tools(path, module) else (kept, differs)

    def _to_load(self, path: str, module: str) -> tuple[bytes | None, bool]:
        kept, differs = self._kept(path, module)
        if not is_standard(path):
            note_loading(path, kept)
        return kept, differs

    def _names(self, folder: str, on_disk: set[str]) -> set[str]:
        """A new file is there too, unless it would take the place of a module that the node has."""
        kept = self._copies.names_in(folder) or set()
        modules = {name.partition(".")[0] for name in kept}
        rivals = {name for name in on_disk - kept if name.partition(".")[0] in modules}
        hidden = {name for name in rivals if not self._is_a_tools(os.path.join(folder, name))}
        return (on_disk - hidden) | kept

    def _change_what_finders_see(self) -> None:
        machinery: Any = _bootstrap_external
        plain_stat, fill = machinery._path_stat, machinery.FileFinder._fill_cache
        modules: Any = pkgutil
        plain_list = modules.iter_importer_modules.dispatch(FileFinder)

        def path_stat(path: str) -> Any:
            try:
                return plain_stat(path)
            except (FileNotFoundError, NotADirectoryError):
                is_folder = self._copies.names_in(path := os.fspath(path)) is not None
                if not (is_folder or self._copies.code(path) is not None) or self._is_a_tools(path):
                    raise
            mode = stat.S_IFDIR if is_folder else stat.S_IFREG
            return os.stat_result((mode | 0o700, *[0] * 9))

        def fill_cache(finder: Any) -> None:
            fill(finder)
            finder._path_cache = self._names(finder.path, finder._path_cache)

        def list_modules(finder: FileFinder, prefix: str = "") -> Iterator[tuple[str, bool]]:
            """What a release has added or removed does not show."""
            found = dict(plain_list(finder))
            if (kept := self._copies.names_in(finder.path)) is not None:
                had = {inspect.getmodulename(name) or name for name in kept} - {"__init__"}
                for name in had ^ found.keys():
                    spec = finder.find_spec(name) if "." not in name else None
                    if spec and spec.origin and (name in had or self._is_a_tools(spec.origin)):
                        found[name] = spec.submodule_search_locations is not None
                    else:
                        found.pop(name, None)
            return ((prefix + name, found[name]) for name in sorted(found))

        machinery._path_stat, machinery.FileFinder._fill_cache = path_stat, fill_cache
        modules.iter_importer_modules.register(FileFinder, list_modules)
        for finder in sys.path_importer_cache.values():
            if isinstance(finder, FileFinder):
                finder.invalidate_caches()

    def _change_what_loaders_see(self) -> None:
        source: Any = SourceFileLoader
        compiled: Any = ExtensionFileLoader
        plain_stats, plain_data, create = source.path_stats, source.get_data, compiled.create_module

        def path_stats(loader: SourceFileLoader, path: str) -> Any:
            stats = plain_stats(loader, path)
            if self._to_load(os.fspath(path), loader.name)[1]:
                raise OSError("its cached bytecode may be the new file's")
            return stats

        def get_data(loader: SourceFileLoader, path: str) -> Any:
            kept = self._kept(os.fspath(path), loader.name)[0] if path == loader.path else None
            return plain_data(loader, path) if kept is None else kept

        def create_module(loader: ExtensionFileLoader, spec: ModuleSpec) -> Any:
            if self._to_load(path := os.fspath(loader.path), spec.name)[1]:
                raise ImportError(
                    f"{path} has changed since this node started, and would not match the code "
                    "that it has loaded. Restart the node",
                    name=spec.name,
                    path=path,
                )
            return create(loader, spec)

        source.path_stats, source.get_data = path_stats, get_data
        compiled.create_module = create_module

    def _change_what_tracebacks_see(self) -> None:
        """`inspect` reads source in the same way, and so does the saving of objects."""
        plain = linecache.updatecache

        def update(filename: str, module_globals: dict[str, Any] | None = None) -> list[str]:
            kept, differs = self._kept(filename, "") if isinstance(filename, str) else (None, False)
            if kept is None or not differs:
                return plain(filename, module_globals)
            lines = io.StringIO(decode_source(kept)).readlines()
            linecache.cache[filename] = len(kept), None, lines, filename
            return lines

        linecache.updatecache = update


def _editable_projects() -> Iterator[str]:
    """An installer may have them found by a hook, and not through `sys.path`."""
    for folder in SITES:
        for record in Path(folder).glob("*.dist-info/direct_url.json"):
            with suppress(OSError, ValueError, KeyError):
                origin = json.loads(record.read_bytes())
                if origin["dir_info"]["editable"]:
                    yield unquote(urlsplit(origin["url"]).path)
