"""Runs whichever node or ledger member a name stands for."""

from pathlib import Path

from stoker.cluster import runtime
from stoker.cluster.configfile import read_config
from stoker.config import ClusterConfig, LedgerConfig, LedgerMember
from stoker.errors import ConfigError
from stoker.ledger.supervisor.shell import Supervisor
from stoker.observe import logs


def run_named(path: Path, name: str) -> None:
    config = read_config(path)
    logs.configure(name)
    if node := next((node for node in config.nodes if node.name == name), None):
        from stoker.cluster.node import run_alone  # A supervisor is spared these imports.

        runtime.run(run_alone(config, node))
    else:
        ledger, member = find_member(config, name)
        runtime.run(Supervisor(ledger, member, Path(config.data) / name, config.tls).run())


def find_member(config: ClusterConfig, name: str) -> tuple[LedgerConfig, LedgerMember]:
    members = {each.name: (ledger, each) for ledger in config.ledgers for each in ledger.members}
    if name not in members:
        nodes = ", ".join(node.name for node in config.nodes[:20])
        raise ConfigError(
            f"{name!r} is not a ledger member ({', '.join(members)}). The other nodes are {nodes}"
        )
    return members[name]
