"""Finds the app that a command line or a configuration names."""

from __future__ import annotations

import importlib
import importlib.util
import os
import site
import sys
import sysconfig
import traceback
from pathlib import Path
from types import ModuleType

from stoker.errors import ConfigError
from stoker.workflow.app import App

_LIBRARIES = (sysconfig.get_path("stdlib"), *site.getsitepackages(), str(Path(__file__).parents[1]))


def load_app(spec: str, folder: str = "") -> App:
    """Load `path/to/file.py` or `package.module`, with `:name` if it holds several apps.

    A module is also looked for in `folder`, or else in the working directory.
    """
    source, _, attribute = spec.partition(":")
    try:
        is_file = source.endswith(".py")
        module = _import_file(Path(source)) if is_file else _import_module(source, folder)
    except ConfigError:
        raise
    except Exception as error:
        raise ConfigError(f"the app {spec!r} cannot be loaded: {_explain(error)}") from error
    app = getattr(module, attribute, None) if attribute else _choose(module, source)
    if not isinstance(app, App):
        named = f" named {attribute!r}" if attribute else ""
        raise ConfigError(f"{source} holds no stoker.App{named}")
    app.loaded_from = module.__name__
    app.check()
    return app


def _choose(module: ModuleType, source: str) -> App | None:
    """The one named `app`, or the only one. Either gives way to an app that has it as previous."""
    apps = list(
        {id(each): each for each in vars(module).values() if isinstance(each, App)}.values()
    )
    if isinstance(named := getattr(module, "app", None), App):
        apps = [named, *(app for app in apps if _succeeds(app, named))]
    newest = [app for app in apps if not any(_succeeds(other, app) for other in apps)]
    if len(newest) > 1:
        raise ConfigError(f"{source} holds several apps: choose one, as in {source}:NAME")
    return next(iter(newest), None)


def _succeeds(newer: App, older: App) -> bool:
    return newer is not older and newer.versions().get(older.version) is older


def _explain(error: Exception) -> str:
    frames = [
        frame
        for frame in traceback.extract_tb(error.__traceback__)
        if "importlib" not in frame.filename and frame.filename != __file__
    ]
    own = [frame for frame in frames if not frame.filename.startswith(_LIBRARIES)]
    frames = own or frames
    where = f" ({frames[-1].filename}, line {frames[-1].lineno})" if frames else ""
    return f"{type(error).__name__}: {error}{where}"


def search_beside(spec: str) -> None:
    """Let imports find the app's neighbours, as loading it would."""
    source = spec.partition(":")[0]
    _search(str(Path(source).resolve().parent) if source.endswith(".py") else os.getcwd())


def _search(folder: str) -> None:
    """The app's own modules outrank installed ones, as a script's do, but not Python's."""
    installed = {*site.getsitepackages(), site.getusersitepackages()}
    first = next((at for at, path in enumerate(sys.path) if path in installed), len(sys.path))
    if folder not in sys.path[:first]:
        sys.path.insert(first, folder)


def _import_module(name: str, folder: str) -> ModuleType:
    if not all(part.isidentifier() for part in name.split(".")):
        raise ConfigError(f"{name!r} is not an app: name it as FILE.py or PACKAGE.MODULE")
    _search(folder or os.getcwd())
    return importlib.import_module(name)


def _import_file(path: Path) -> ModuleType:
    given, path = path, path.resolve()
    _search(str(path.parent))
    name = path.stem
    while name in sys.modules or name in sys.stdlib_module_names:
        if getattr(sys.modules.get(name), "__file__", None) == str(path):
            return sys.modules[name]
        name += "_"
    spec = importlib.util.spec_from_file_location(name, path)
    assert spec is not None and spec.loader is not None
    module = sys.modules[name] = importlib.util.module_from_spec(spec)
    try:
        spec.loader.exec_module(module)
    except BaseException as error:
        del sys.modules[name]
        # Not asked beforehand, since a node keeps the source of a file that has been deleted.
        if isinstance(error, FileNotFoundError | IsADirectoryError) and error.filename == str(path):
            raise ConfigError(f"there is no file {given}") from None
        raise
    return module
