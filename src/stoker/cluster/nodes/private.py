"""Which of a node's files its workers must not read, and what the node does so that they cannot."""

import asyncio
import logging
import os
import re
import select
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil

from stoker.cluster.configuration.credentials import authority_key_path
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.workflow import hiding

log = logging.getLogger(__name__)

_IN_DATA = (
    *(f"cluster{kind}.toml" for kind in ("", ".running", ".previous")),
    *(f"ledger.sqlite{kind}" for kind in ("", "-wal", "-shm", "-journal")),
)


def private_files(config: ClusterConfig, file: Path | None) -> tuple[str, ...]:
    """Raises `ConfigError` if they cannot be hidden. A cluster that is open to all has none."""
    if not (config.hide_node_files and (config.tls or config.token_holders)):
        return ()
    members = (member.name for ledger in config.ledgers for member in ledger.members)
    paths = [Path(config.data, name) for name in (*_IN_DATA, *members)]
    paths += [file] if file else []
    paths += [Path(config.tls.key), authority_key_path(config.tls)] if config.tls else []
    names = tuple(dict.fromkeys(str(path.absolute()) for path in paths))
    # In a process apart, since one that fails halfway is left in a namespace with no user.
    trial = _run_hiding("try", *names)
    if not trial.returncode:
        return names
    raise ConfigError(
        "tools and agents could read this node's key, its cluster's file and its ledger, since it "
        f"cannot make a mount namespace that hides them ({trial.stderr.strip()}). Allow it user "
        "namespaces, or if every tenant may have those files, put hide_node_files = false at the "
        "top of the cluster's file"
    )


def _run_hiding(*words: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-IS", hiding.__file__, *words]
    return subprocess.run(command, capture_output=True, text=True, check=False)


async def pass_on_mounts(hidden: tuple[str, ...]) -> None:
    """Where mounts are private, the kernel gives the workers' namespace no later ones."""
    with open("/proc/self/mountinfo", "rb", buffering=0) as table:  # noqa: ASYNC230
        (changes := select.poll()).register(table, select.POLLPRI)
        known = set(table.read().splitlines())
        while True:
            await asyncio.sleep(hiding.LOOK_S)
            if changes.poll(0):
                table.seek(0)
                before, known = known, set(table.read().splitlines())
                await asyncio.to_thread(_show_to_forkers, set(map(_point, before ^ known)), hidden)


def _point(line: bytes) -> str:
    return re.sub(r"\\(\d{3})", lambda code: chr(int(code[1], 8)), os.fsdecode(line.split()[4]))


def _show_to_forkers(points: set[str], hidden: tuple[str, ...]) -> None:
    for child in psutil.Process().children():
        with suppress(psutil.Error):
            if any(word.endswith(".forker_main") for word in child.cmdline()):
                stale = [point for point in points if _is_another_for(child.pid, point)]
                if stale and (
                    why := _run_hiding("show", str(child.pid), *stale, "--", *hidden).stderr
                ):
                    log.error(
                        "restart this node: its tools cannot be shown %s (%s)", stale, why.strip()
                    )


def _is_another_for(pid: int, path: str) -> bool:
    with suppress(OSError):
        return not os.path.samefile(path, f"/proc/{pid}/root{path}")
    return False
