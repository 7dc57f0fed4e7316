"""The release that `up` or `dev` began with. They restart their nodes for a change of tokens, and a
node that starts runs what is on disk, so that must still be the same."""

import fcntl
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from stoker.errors import ConfigError
from stoker.workflow.copies import Copies
from stoker.workflow.datafiles import changed_data
from stoker.workflow.filestore import FileStore
from stoker.workflow.sources import Sources

_FILE = "release.running"


@contextmanager
def noting_release(app: str, data: Path) -> Iterator[None]:
    """Loads the app. The note holds for as long as its file is locked."""
    shutil.rmtree(data / "app.running", ignore_errors=True)  # The copies that 0.4.0 kept.
    (path := data / _FILE).unlink(missing_ok=True)
    with path.open("w+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        Sources(file.fileno(), checks_data=True).load(app)
        yield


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
