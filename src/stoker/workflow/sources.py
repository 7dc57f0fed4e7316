"""Makes a node run the release that it started with, whatever is on disk by now.

The release is the code that is on disk as the node's first import of the app ends. The node copies
it then, for any later run of that import and for imports inside functions. A tool is refused a
module that has changed: nothing shows whether a deploy did that, or a tool that wants the new code.

Python's finders and loaders, and the app's, work as ever. Only the files that they see are changed.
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
    read_code,
)
from stoker.workflow.datafiles import DataFiles
from stoker.workflow.filestore import FileStore
from stoker.workflow.loading import load_app
from stoker.workflow.rules import refuse

_COPIED = "copied"


class Sources:
    """`descriptor` is of a file that the node keeps for as long as it lives. It starts empty.

    `checks_data` leaves an audit hook in the process. Hosts are spared that, and check less.
    """

    def __init__(self, descriptor: int, checks_data: bool = False) -> None:
        self.store = FileStore(descriptor)
        self._copies = Copies(self.store)
        self.data = DataFiles(self.store, audits=checks_data)
        self._first_read: dict[str, bytes | None] = {}
        """The app's own modules, as the node's first import has read them."""
        self.in_tools = False
        self.folder = os.fsdecode(self.store.get("cwd") or self.store.first("cwd", os.getcwdb()))
        """The working directory that the node started in, which may be gone."""
        self._change_what_finders_see()
        self._change_what_loaders_see()
        self._change_what_tracebacks_see()

    def load(self, spec: str) -> App:
        source, colon, name = spec.partition(":")
        if source.endswith(".py"):
            key = f"app {source}"  # A link on the way to it may be moved to another release.
            real = self.store.get(key) or self.store.first(key, os.fsencode(Path(source).resolve()))
            source = os.fsdecode(real) if _COPIED in self.store else source
        app = load_app(source + colon + name, self.folder)
        self._copy_what_is_in_reach()
        while self._first_read:
            path, code = self._first_read.popitem()
            if self._copies.code(path) not in (None, code):
                raise ConfigError(
                    f"{path} changed while the app was being imported, so its modules may be of "
                    "two releases. Restart the node, and give each release a folder of its own"
                )
        self.data.check()
        return app

    def _copy_what_is_in_reach(self) -> None:
        if _COPIED not in self.store:
            for project in _editable_projects():
                self._copies.take_folder(project)
        for entry in sys.path:
            folder = os.path.join(self.folder, entry, "")
            if entry and not (is_installed(folder) or is_standard(folder)):
                self._copies.take_folder(folder)
        for name, path in loaded_modules():
            self._copies.take_with_package(path, name)
        self.store.add({_COPIED: b""})

    def _kept(self, path: str, module: str) -> tuple[bytes | None, bool]:
        """The copy that stands for this module's file, if any, and whether the file differs."""
        if is_standard(path) or _COPIED not in self.store:
            return None, False
        if module and (is_installed(path) or not self.in_tools):
            self._copies.take_with_package(path, module)
        kept = self._copies.code(path)
        return kept, kept is not None and kept != read_code(path)

    def _to_load(self, path: str, module: str) -> tuple[bytes | None, bool]:
        """The worker itself imports Stoker's modules, and needs those that match it."""
        if not (is_installed(path) or is_standard(path) or _COPIED in self.store):
            self._first_read[path] = read_code(path)
        kept, differs = self._kept(path, module)
        if differs and self.in_tools and os.path.exists(path) and not module.startswith("stoker."):
            refuse(_changed(path))
        return kept, differs

    def _names(self, folder: str, on_disk: set[str]) -> set[str]:
        """A new file is there too, unless it would take the place of a module that the node has."""
        kept = self._copies.names_in(folder) or set()
        modules = {name.partition(".")[0] for name in kept}
        return kept | {name for name in on_disk if name.partition(".")[0] not in modules}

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
                if not (is_folder or self._copies.code(path) is not None):
                    raise
            mode = stat.S_IFDIR if is_folder else stat.S_IFREG
            return os.stat_result((mode | 0o700, *[0] * 9))

        def fill_cache(finder: Any) -> None:
            fill(finder)
            finder._path_cache = self._names(finder.path, finder._path_cache)

        def list_modules(finder: FileFinder, prefix: str = "") -> Iterator[tuple[str, bool]]:
            """List the release's modules. A tool may be looking for a new one, so it is told."""
            found = dict(plain_list(finder))
            if (kept := self._copies.names_in(finder.path)) is not None:
                had = {inspect.getmodulename(name) or name for name in kept} - {"__init__"}
                for name in had ^ found.keys():
                    spec = finder.find_spec(name) if "." not in name else None
                    if spec and spec.origin and name in had:
                        found[name] = spec.submodule_search_locations is not None
                    elif spec and spec.origin and self.in_tools:
                        refuse(_changed(spec.origin))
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
                raise _changed(path)
            return create(loader, spec)

        source.path_stats, source.get_data = path_stats, get_data
        compiled.create_module = create_module

    def _change_what_tracebacks_see(self) -> None:
        """`inspect` reads source in the same way."""
        plain = linecache.updatecache

        def update(filename: str, module_globals: dict[str, Any] | None = None) -> list[str]:
            kept, differs = self._kept(filename, "") if isinstance(filename, str) else (None, False)
            if kept is None or not differs:
                return plain(filename, module_globals)
            lines = io.StringIO(decode_source(kept)).readlines()
            linecache.cache[filename] = len(kept), None, lines, filename
            return lines

        linecache.updatecache = update


def _changed(path: str) -> ImportError:
    return ImportError(
        f"{path} has changed since this node started. Restart the node to deploy it, and give each "
        "release a folder of its own. Write generated code to a new file outside the app's folders",
        path=path,
    )


def _editable_projects() -> Iterator[str]:
    """An installer may have them found by a hook, and not through `sys.path`."""
    for folder in SITES:
        for record in Path(folder).glob("*.dist-info/direct_url.json"):
            with suppress(OSError, ValueError, KeyError):
                origin = json.loads(record.read_bytes())
                if origin["dir_info"]["editable"]:
                    yield unquote(urlsplit(origin["url"]).path)
