"""Finds the app that a command line or a configuration names."""

from __future__ import annotations

import importlib
import importlib.util
import os
import site
import sys
import traceback
from pathlib import Path
from types import ModuleType

from stoker.errors import ConfigError
from stoker.workflow.app import App


def load_app(spec: str) -> App:
    """Load `path/to/file.py` or `package.module`, with `:name` if it holds several apps."""
    source, _, attribute = spec.partition(":")
    try:
        module = _import_file(Path(source)) if source.endswith(".py") else _import_module(source)
    except ConfigError:
        raise
    except Exception as error:
        raise ConfigError(f"the app {spec!r} cannot be loaded: {_explain(error)}") from error
    app = getattr(module, attribute or "app", None)
    if not attribute and not isinstance(app, App):
        found = {id(value): value for value in vars(module).values() if isinstance(value, App)}
        if len(found) > 1:
            raise ConfigError(f"{source} holds several apps: choose one, as in {source}:NAME")
        app = next(iter(found.values()), None)
    if not isinstance(app, App):
        named = f" named {attribute!r}" if attribute else ""
        raise ConfigError(f"{source} holds no stoker.App{named}")
    app.check()
    return app


def _explain(error: Exception) -> str:
    frames = [
        frame
        for frame in traceback.extract_tb(error.__traceback__)
        if "importlib" not in frame.filename and frame.filename != __file__
    ]
    where = f" ({frames[-1].filename}, line {frames[-1].lineno})" if frames else ""
    return f"{type(error).__name__}: {error}{where}"


def _search(folder: str) -> None:
    """The app's own modules outrank installed ones, as a script's do, but not Python's."""
    if folder not in sys.path:
        installed = {*site.getsitepackages(), site.getusersitepackages()}
        first = next((at for at, path in enumerate(sys.path) if path in installed), len(sys.path))
        sys.path.insert(first, folder)


def _import_module(name: str) -> ModuleType:
    if not all(part.isidentifier() for part in name.split(".")):
        raise ConfigError(f"{name!r} is not an app: name it as FILE.py or PACKAGE.MODULE")
    _search(os.getcwd())
    return importlib.import_module(name)


def _import_file(path: Path) -> ModuleType:
    if not path.is_file():
        raise ConfigError(f"there is no file {path}")
    path = path.resolve()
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
    except BaseException:
        del sys.modules[name]
        raise
    return module
