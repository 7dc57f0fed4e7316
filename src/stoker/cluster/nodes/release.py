"""The release that `up` or `dev` began with. They restart their nodes for a change of tokens, and a
node that starts runs what is on disk, so that must still be the same."""

import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from stoker.cluster.configuration.configfile import parse_config
from stoker.cluster.nodes.private import private_folders
from stoker.errors import ConfigError
from stoker.host.execution.forker import import_ended
from stoker.system.parent_death import dying_with_parent
from stoker.workflow.copies import Copies
from stoker.workflow.datafiles import changed_data
from stoker.workflow.filestore import FileStore

_FILE = "release.running"


@contextmanager
def noting_release(app: str, data: Path, config_file: Path) -> Iterator[list[str]]:
    """Gives the app's model pools. The note holds for as long as its file is locked."""
    shutil.rmtree(data / "app.running", ignore_errors=True)  # The copies that 0.4.0 kept.
    (path := data / _FILE).unlink(missing_ok=True)
    with path.open("w+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        hidden: tuple[str, ...] = ()
        with suppress(ConfigError):  # The start itself reports these.
            hidden = private_folders(replace(parse_config(config_file), app=app), config_file)
        yield _import_apart(app, hidden, file.fileno())


def _import_apart(app: str, hidden: tuple[str, ...], note_fd: int) -> list[str]:
    with tempfile.TemporaryFile() as answer:
        fds = note_fd, answer.fileno()
        program = [sys.executable, "-P", "-m", f"{__name__}_main", json.dumps([app, hidden, *fds])]
        with subprocess.Popen(
            dying_with_parent(program), stdin=subprocess.DEVNULL, pass_fds=fds, process_group=0
        ) as process:
            try:
                process.wait()
            finally:
                with suppress(ProcessLookupError):  # The import may have started programs.
                    os.killpg(process.pid, signal.SIGKILL)
        answer.seek(0)
        found: list[str] | str = json.loads(answer.read() or b'""')
    if isinstance(found, str):
        raise ConfigError(found) if found else import_ended(app, process.returncode)
    return found


def check_same_release(data: Path) -> None:
    """Raises `ConfigError` if a command runs on this folder, and the app has changed under it."""
    with suppress(FileNotFoundError), (data / _FILE).open("rb") as file:
        with suppress(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            return
        store = FileStore(file.fileno())
        if path := Copies(store).changed_code() or changed_data(store):
            raise ConfigError(
                f"{path} has changed since the cluster started, and a change of tokens would "
                "deploy it. Restart `stoker up` or `stoker dev` first"
            )
