"""The plan of a run on many machines. Every machine gets a copy of its folder."""

import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import count, cycle, pairwise
from pathlib import Path

import msgspec
from msgspec import Struct, structs

from stoker.bench.planning.layout import ProcessLayout, lay_out, model_specs, setup_for
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.runs import POOLED, RunRequest
from stoker.bench.staging.standins import place_standins
from stoker.bench.users.clients import add_tenants
from stoker.bench.users.generator import LoadSpec
from stoker.cluster.configuration.credentials import (
    authority_key_path,
    issue_certificates,
    secure,
    tls_files,
)
from stoker.cluster.configuration.validation import validate
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.standins.server import FleetSpec

_FILE = "run.json"
_GLOBALS = 2
_Names = Sequence[str]


class RunSpec(Struct, kw_only=True):
    format: int = 1
    job: RunRequest
    layout: ProcessLayout
    config: ClusterConfig
    standins: dict[str, FleetSpec]
    machines: dict[str, list[str]]
    """The names of each machine's processes."""
    port: int
    """Where each machine hands out its records. Its processes listen on the ports above."""
    token: str

    def url(self, machine: str, path: str) -> str:
        return f"https://{machine}:{self.port}/{path}"

    @property
    def checkers(self) -> list[str]:
        """The machines that play the users also check the records. With none, the driver does."""
        return [name for name, its in self.machines.items() if its[-1].startswith("load-")]

    def load_spec(self, index: int, records: Path) -> LoadSpec:
        """For that load generator, on the machine that read this run spec."""
        job, config = self.job, self.config
        hosts = [f"https://{node.http}" for node in config.nodes if node.role == "host"]
        setup = setup_for(WorkPlan(job.scenario), job.speed, str(records))
        return LoadSpec(job, setup, self.layout.crowds[index], hosts, config.tls, self.token)


def write_run_spec(
    job: RunRequest,
    ledger: Sequence[str],
    others: Sequence[str],
    port: int,
    folder: Path,
    load: Sequence[str] = (),
    reread: bool = True,
    hosts: Sequence[str] = (),
) -> RunSpec:
    """Ledger members go round `ledger`, and load generators and hosts round their lists, if those
    name any. Other processes go round `others`, each stand-in beside its controllers. Unless the
    scenario says otherwise, there is one for every machine. Each cell has its own run of each list.

    Faults come from outside, unannounced, so users read their answers again unless told not to.
    """
    if not (ledger and others):
        raise ConfigError("name at least one machine for the ledger, and one for the rest")
    if job.policy == POOLED or job.scenario.models.shared_host_blocks:
        raise ConfigError("stand-ins on many machines cannot share blocks: use `stoker bench`")
    if folder.exists() and any(folder.iterdir()):
        raise ConfigError(f"{folder} is not empty")
    job = _sized(job, len(others), len(load), len(hosts))
    plan = WorkPlan(job.scenario)
    layout = lay_out(job, plan, len(others))
    layout.globals *= 1 if job.scenario.cluster.globals else _GLOBALS
    for crowd in layout.crowds:
        crowd.audits = reread
    machine_of = _place(job, layout, ledger, hosts, others, load)
    ports: defaultdict[str, Iterator[int]] = defaultdict(lambda: count(port + 1))

    def port_of(name: str) -> int:
        return next(ports[machine_of[name]])

    specs = model_specs(plan, job.speed)
    standins, urls = place_standins(layout.standin_groups, specs, machine_of.__getitem__, port_of)
    config = layout.cluster(job, "workload.py", folder, urls, machine_of.__getitem__)
    for node in config.nodes:
        node.address, node.http = (f"{machine_of[node.name]}:{port_of(node.name)}" for _ in "ab")
    for member in (member for each in config.ledgers for member in each.members):
        member.client, member.peer, member.supervisor = (
            f"{machine_of[member.name]}:{port_of(member.name)}" for _ in range(3)
        )
    token = secure(config)
    if job.scenario.load.secure:
        add_tenants(config, token, job.scenario)
    validate(config)
    assert config.tls is not None
    issue_certificates(config.tls, machine_of.values())  # some may hold only load generators
    authority_key_path(config.tls).unlink()
    machines: dict[str, list[str]] = {}
    for name, machine in machine_of.items():
        machines.setdefault(machine, []).append(name)
    run_spec = RunSpec(
        job=job,
        layout=layout,
        config=config,
        standins=standins,
        machines=machines,
        port=port,
        token=token,
    )
    with open(os.open(folder / _FILE, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(msgspec.json.encode(run_spec))
    return run_spec


def read_run_spec(folder: Path) -> RunSpec:
    try:
        run_spec = msgspec.json.decode((folder / _FILE).read_bytes(), type=RunSpec)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(
            f"{folder} is not a folder from `stoker remote-bench plan`: {error}"
        ) from None
    run_spec.config.tls = tls_files(folder.resolve() / "tls")
    return run_spec


def _place(
    job: RunRequest,
    layout: ProcessLayout,
    ledger: _Names,
    hosts: _Names,
    others: _Names,
    load: _Names,
) -> dict[str, str]:
    def by_cell(machines: _Names) -> list[Iterator[str]]:
        edges = [len(machines) * cell // layout.cells for cell in range(layout.cells + 1)]
        return [cycle(machines[start : max(end, start + 1)]) for start, end in pairwise(edges)]

    on_ledger, on_others, on_load = by_cell(ledger), by_cell(others), cycle(load)
    on_hosts = by_cell(hosts) if hosts else on_others
    groups, machine_of = layout.model_groups + layout.sandbox_groups, dict[str, str]()
    for name in layout.names(job):
        role, number, *_ = name.split("-")
        if role == "standins":
            machine_of[name] = machine_of[f"instances-{number}"]
        elif role != "load":
            cell = (groups[int(number)][0] if role == "instances" else int(number)) % layout.cells
            machine_of[name] = next(
                {"ledger": on_ledger, "host": on_hosts}.get(role, on_others)[cell]
            )
        elif load:
            machine_of[name] = next(on_load)
    return machine_of


def _sized(job: RunRequest, machines: int, load_machines: int, host_machines: int) -> RunRequest:
    scenario, chosen = job.scenario, job.scenario.cluster
    if scenario.faults:
        raise ConfigError(
            "a remote run's faults are made from outside, and given to its `report` command. "
            "Pass --set 'faults=[]'"
        )
    spare = machines - _GLOBALS
    hosts = chosen.hosts or host_machines or max(2, spare // 4)
    sandbox_nodes = chosen.sandbox_nodes or max(1, min(scenario.sandboxes.instances, spare // 4))
    model_nodes = chosen.model_nodes or max(1, spare - hosts * (not host_machines) - sandbox_nodes)
    cluster = structs.replace(
        chosen,
        hosts=hosts,
        sandbox_nodes=sandbox_nodes,
        model_nodes=model_nodes,
        standins=model_nodes,
        generators=chosen.generators or load_machines or None,
    )
    return structs.replace(job, scenario=structs.replace(scenario, cluster=cluster))
