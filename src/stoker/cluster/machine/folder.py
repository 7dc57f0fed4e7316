"""The data folder of `stoker up` and `stoker dev`: its lock, and what is fixed once it has data."""

import contextlib
import fcntl
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from stoker.cluster.configuration.layout import plan
from stoker.config import UNSTATED_SHARDS, ClusterConfig, LedgerConfig, LedgerMember, split_address
from stoker.errors import ConfigError
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.supervisor.member import check_ports, url
from stoker.observe.wording import counted
from stoker.protocol import stored
from stoker.system.durable import durable_file

_LEDGER_FILES = ("ledger.sqlite", "ledger-0-0", "ledger-0-1", "ledger-0-2")
_ADDRESSES = "ledger-addresses.json"
_EXIT_WAIT_S = 3.0


@contextlib.contextmanager
def locked(folder: Path) -> Iterator[None]:
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock = (folder / "lock").open("w")
    except OSError as error:
        raise ConfigError(f"cannot use {folder} for data: {error.strerror}") from None
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigError(
                f"another Stoker is running on {folder}: stop it, or pass another --data"
            ) from None
        yield


def ledgers(
    folder: Path, in_file: list[LedgerConfig], cells: int | None = None
) -> list[LedgerConfig]:
    """etcd's members know each other by address, so these are chosen only once. The ledger's
    other settings are the file's, and are kept here too, since `dev` writes a file without them."""
    path = folder / _ADDRESSES
    if path.exists():
        chosen = msgspec.json.decode(path.read_bytes(), type=list[LedgerConfig])
    else:
        chosen = plan(ClusterConfig(app=""), ledgers=cells or 1).ledgers
    if cells not in (None, len(chosen)):
        raise ConfigError(
            f"{folder} has {counted(len(chosen), 'cell')}, and `stoker up` cannot change that. "
            "Leave --cells out, or pass a new --data"
        )
    if in_file and [each.members for each in in_file] != [each.members for each in chosen]:
        raise ConfigError(
            f"{folder / 'cluster.toml'} has other ledger members than `stoker up` chose for this "
            "folder. Delete its [[ledgers]] tables, or run that file with `stoker node`"
        )
    with durable_file(path) as file:
        file.write(msgspec.json.encode(in_file or chosen))
    return in_file or chosen


def is_run_by_up(config: ClusterConfig) -> bool:
    return Path(config.data, _ADDRESSES).exists()


def has_ledger(folder: Path) -> bool:
    return any((folder / name).exists() for name in _LEDGER_FILES)


def shards(folder: Path, for_new: int, in_file: int | None, in_backup: int | None) -> int:
    """The count is final once the folder holds a ledger. A backup brings its own, which the
    file may multiply."""
    path = folder / "shards"
    if not has_ledger(folder):
        count = in_backup or in_file or for_new
        if in_file and not in_file % count:
            count = in_file
        with durable_file(path) as file:
            file.write(stored.encode(count))
        return count
    count = stored.decode(path.read_bytes(), int) if path.exists() else UNSTATED_SHARDS
    if in_backup and count % in_backup:
        raise ConfigError(
            f"the backup has {in_backup} shards and {folder} has {count}: pass a new --data"
        )
    if in_file not in (None, count):
        raise ConfigError(
            f"{folder / 'cluster.toml'} has shards = {in_file}, and its data has {count}. "
            "The count cannot change: put it back, or pass a new --data"
        )
    return count


@contextlib.contextmanager
def own_ledger(config: ClusterConfig) -> Iterator[None]:
    """Make sure that the ledger that will answer at this folder's addresses is this folder's.

    A copy of the folder has the same addresses and another lock file. So the lock here is the
    first address itself, as a UDP port, which no member needs.
    """
    members = [member for ledger in config.ledgers for member in ledger.members]
    with socket.socket(type=socket.SOCK_DGRAM) as lock:
        try:
            lock.bind(split_address(members[0].client))
            _await_free_ports(members)
        except (OSError, ConfigError):
            raise ConfigError(
                f"the addresses of the ledger in {config.data} are in use, as by another cluster "
                "that this folder is a copy of. Stop that one. To run a copy beside it, use "
                "`stoker backup`, and then --restore with a new --data"
            ) from None
        for member in members:
            if MemberFolder(Path(config.data) / member.name).moved_from_elsewhere(
                url(member.peer, config.tls)
            ):
                raise ConfigError(
                    f"the ledger in {config.data} was made with other addresses or another [tls] "
                    "setting, and those cannot change in place. Put them back. Then take a "
                    "backup, and restore it into a new folder that has the new file"
                )
        yield


def _await_free_ports(members: list[LedgerMember]) -> None:
    """Members that were killed with the last `up` may take a moment to go."""
    deadline = time.monotonic() + _EXIT_WAIT_S
    while True:
        try:
            for member in members:
                check_ports(member)
            return
        except ConfigError:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.1)
