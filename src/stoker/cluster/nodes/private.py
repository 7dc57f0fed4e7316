"""Which of a node's folders its workers must not see, and what it does so that they cannot."""

import asyncio
import ctypes
import logging
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from stoker.cluster.configuration.credentials import authority_key_path
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.system import hiding

log = logging.getLogger(__name__)

_IN_DELETE_SELF, _IN_MOVE_SELF = 0x400, 0x800


def private_folders(config: ClusterConfig, file: Path | None) -> tuple[str, ...]:
    """Raises `ConfigError` if they cannot be hidden. A cluster that is open to all has none."""
    if not (folders := _folders(config, file)):
        return ()
    check_apart_from_app(config, file)
    for name, path in _what_tools_need():
        _check_outside(folders, name, path)
    Path(config.data).mkdir(0o700, parents=True, exist_ok=True)  # Or it could not be covered.
    names = tuple(map(str, sorted(folders)))
    # In a process apart, since one that fails halfway is left in a namespace with no user.
    trial = run_hiding("try", *names)
    if not trial.returncode:
        return names
    raise ConfigError(
        "tools and agents could read this node's key, its cluster's file and its ledger, since it "
        f"cannot make a mount namespace that hides them ({trial.stderr.strip()}). Allow it user "
        "namespaces, or if every tenant may have those files, put hide_node_files = false at the "
        "top of the cluster's file"
    )


def check_apart_from_app(config: ClusterConfig, file: Path | None) -> None:
    """The part of a node's check that does not depend on its machine."""
    folders, source = _folders(config, file), config.app.partition(":")[0]
    if source.endswith(".py"):
        _check_outside(folders, "the app", source)
    _check_outside(folders, "the durable directories in", config.directories)
    for folder in folders:
        for module in folder.glob("*.py"):
            _check_outside(folders, "the module", str(module))


def _folders(config: ClusterConfig, file: Path | None) -> dict[Path, str]:
    """Map each hidden folder to why. A link's folder counts too, as a file may replace the link."""
    if not (config.hide_node_files and (config.tls or config.token_holders)):
        return {}
    files = [file] if file else []
    if config.tls:
        files += [Path(config.tls.key), *filter(os.path.exists, [authority_key_path(config.tls)])]
    folders = {Path(config.data).resolve(): "the cluster's data"}
    for path in files:
        folders |= dict.fromkeys((path.parent.resolve(), path.resolve().parent), path.name)
    return folders


def _what_tools_need() -> Iterator[tuple[str, str]]:
    yield "the working directory", os.getcwd()
    yield "the home folder", os.path.expanduser("~")
    yield "the temporary folder", tempfile.gettempdir()
    yield "the machine's settings in", "/etc"
    for entry in sys.path:
        yield "the modules in", entry


def _check_outside(folders: dict[Path, str], name: str, path: str) -> None:
    for folder, secret in folders.items():
        for place in (Path(os.path.abspath(path)), Path(path).resolve()):
            if place.is_relative_to(folder):
                raise ConfigError(
                    f"{folder} holds {secret}, so it is hidden from tools and agents, but they "
                    f"need {name} {place}. Move {secret} to a folder that holds only the "
                    "cluster's file, keys and data, and start the node outside that folder. Paths "
                    "in the cluster's file are relative to it"
                )


def run_hiding(*words: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-IS", hiding.__file__, *words]
    return subprocess.run(command, capture_output=True, text=True, check=False)


async def fail_if_replaced(hidden: tuple[str, ...]) -> None:
    """A cover goes with its folder, so a new folder of the same name would be in view.
    It moves with any folder above it too."""
    libc, loop, gone = ctypes.CDLL(None), asyncio.get_running_loop(), asyncio.Event()
    outermost = [each for each in hidden if set(map(str, Path(each).parents)).isdisjoint(hidden)]
    if (events := libc.inotify_init1(os.O_CLOEXEC)) < 0:
        return log.warning("no inotify is left, so restart this node if you replace %s", outermost)
    with open(events, "rb", buffering=0):  # noqa: ASYNC230
        for folder in {it for each in map(Path, outermost) for it in (each, *each.parents)}:
            libc.inotify_add_watch(events, os.fsencode(folder), _IN_DELETE_SELF | _IN_MOVE_SELF)
        loop.add_reader(events, gone.set)
        try:
            await gone.wait()
        finally:
            loop.remove_reader(events)
    raise ConfigError(
        f"{' or '.join(outermost)} has been moved or deleted, and tools could read a folder that "
        "takes its place. Start the node again"
    )
