"""Runs whichever node or ledger member a name stands for."""

from pathlib import Path

from stoker.cluster import runtime
from stoker.cluster.configfile import read_config
from stoker.cluster.members import find_member
from stoker.ledger.supervisor.shell import Supervisor
from stoker.observe import logs


def run_named(path: Path, name: str) -> None:
    config = read_config(path)
    logs.configure(name)
    if node := next((node for node in config.nodes if node.name == name), None):
        from stoker.cluster.node import run_nodes  # A supervisor is spared these imports.

        runtime.run(run_nodes(config, [node]))
    else:
        ledger, member = find_member(config, name)
        runtime.run(Supervisor(ledger, member, Path(config.data) / name, config.tls).run())
