"""Runs whichever node or ledger member a name stands for."""

from pathlib import Path

from stoker.cluster.configuration.configfile import read_config
from stoker.cluster.configuration.newcomer import Newcomer
from stoker.cluster.members import find_member
from stoker.cluster.nodes import runtime
from stoker.cluster.nodes.preflight import check_machine
from stoker.ledger.supervisor.shell import Supervisor
from stoker.observe import logs
from stoker.system.shortages import outlast_shortages


def run_named(
    path: Path,
    name: str,
    embedded: bool = False,
    newcomer: Newcomer | None = None,
    *,
    replaces: bool = False,
    detaches: bool = False,
) -> None:
    """An embedded process runs every node. The last two are `stoker node`'s options."""
    config = read_config(path, embedded)
    if newcomer:
        config = newcomer.added_to(config, name)
    if replaces:
        from stoker.cluster.nodes.replacing import check_replaceable, replace_in_background

        check_replaceable(config, name)
        if detaches:
            return replace_in_background(config, name)
    logs.configure(name)
    check_machine(config, name, joins := newcomer is not None)
    if nodes := [node for node in config.nodes if embedded or node.name == name]:
        # A supervisor is spared these imports.
        from stoker.cluster.nodes.node import run_nodes

        runtime.run(run_nodes(config, nodes, file=path, joins=joins, replaces=replaces))
    else:
        ledger, member = find_member(config, name)
        folder, shards = Path(config.data) / name, config.shards // len(config.ledgers)
        # Each try gets a new supervisor, which knows only what one in a new process would.
        settings = ledger, member, folder, config.tls, shards, config.frame_log
        runtime.run(outlast_shortages(lambda: Supervisor(*settings).run()))
