"""Which of a node's files its workers must not read, and whether this machine can see to that."""

import subprocess
import sys
from pathlib import Path

from stoker.cluster.configuration.credentials import authority_key_path
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.workflow import hiding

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
    command = [sys.executable, "-IS", hiding.__file__, "try", *names]
    trial = subprocess.run(command, capture_output=True, text=True, check=False)
    if not trial.returncode:
        return names
    raise ConfigError(
        "tools and agents could read this node's key, its cluster's file and its ledger, since it "
        f"cannot make a mount namespace that hides them ({trial.stderr.strip()}). Allow it user "
        "namespaces, or if every tenant may have those files, put hide_node_files = false at the "
        "top of the cluster's file"
    )
