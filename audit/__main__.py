"""The audit's commands. Each that checks a record exits with 1 if it finds a broken promise."""

import asyncio
import os
import secrets
import sys
from pathlib import Path

import click

from audit import checks, network, probes, record, runs, sabotage, suite
from audit.plan import GRACE_S, Plan
from audit.schedule import PROFILES

_folder = click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
_start = click.option("--start", type=float, required=True, help="When the load starts: Unix time.")
_without = click.option(
    "--without",
    type=click.Choice([*sabotage.EDITS]),
    multiple=True,
    help="Drop a safeguard.",
    callback=lambda _, __, names: [edit for name in names for edit in sabotage.EDITS[name]],
)
_older = click.option("--older", default="", help="The `src` folder of an earlier release.")


def _planning(command):
    for option in (
        click.option("--seed", type=int, help="Default: a fresh one."),
        click.option("--seconds", default=120.0, help="How long the faults last."),
        click.option("--users", default=24),
        click.option("--profile", type=click.Choice([*PROFILES]), default="storm"),
        click.option("--members", type=click.Choice([3, 5]), default=3),
        click.option("--cells", default=1),
        click.option("--shards", default=64),
        click.option("--grace", default=GRACE_S, help="The cluster's `lease_grace_s`."),
        click.option("--policy", default="aware"),
        _older,
        _folder,
    ):
        command = option(command)
    return command


def _plan(machines, folder, seed, seconds, users, profile, members, cells, older, **settings):
    seed = secrets.randbelow(10**9) if seed is None else seed
    plan = Plan(folder, seed, seconds, users, profile, members, older)
    plan.lay_out(list(machines), cells := 2 if profile == "growing" else cells)
    plan.write(**settings | ({"policy": "audit.moody:policy"} if profile == "deposed" else {}))
    click.echo(f"seed {plan.seed}, profile {profile}, {cells} x {members} members")
    return plan


def _judge(folders, skew_s=0.0):
    report, broken = checks.report(checks.Record(record.load(*folders), skew_s))
    click.echo(report)
    sys.exit(int(broken))


@click.group()
def main():
    """Audit Stoker's promises on real processes."""


@main.command()
@_planning
@click.option("--no-cuts", is_flag=True, help="Use loopback, where there are no namespaces.")
@click.option("--hurried", is_flag=True, help="Fold, evict and batch as a long, large run does.")
@_without
def run(no_cuts, hurried, without, **options):
    """Run a whole audit on this machine, in the new FOLDER."""
    if not no_cuts:
        network.enter()
    plan = _plan(["127.0.0.1"] if no_cuts else [], **options)
    if edits := without + sabotage.HURRY * hurried:
        sabotage.install(edits, plan.folder)
    asyncio.run(runs.on_one_machine(plan, None if no_cuts else network.Network(plan.places)))
    _judge([plan.folder / "records"])


@main.command()
@_folder
@click.argument("names", nargs=-1, type=click.Choice([*probes.PROBES]))
@click.option("--seed", default=0, help="Of the probes' storms. Default: a fresh one for each.")
@_without
@_older
def probe(folder, names, seed, without, older):
    """Try the docs' other claims, or those NAMES, one by one, in the new FOLDER."""
    network.enter()
    plan = Plan(folder, seed, 0, 0, "quiet", older=older)
    plan.lay_out([])
    plan.write(app="audit.probes.app:app")
    if without:
        sabotage.install(without, folder)
    held = asyncio.run(probes.run(plan, network.Network(plan.places), names or probes.PROBES))
    sys.exit(int(not all(held)))


@main.command("suite")
@_folder
@click.argument("names", nargs=-1, type=click.Choice([job.name for job in suite.jobs("any")]))
@click.option("--jobs", type=click.IntRange(1), help="How many at once. Default: by the cores.")
@_older
def run_suite(folder, names, jobs, older):
    """Run the main profiles and probes, or those NAMES, side by side in the new FOLDER."""
    chosen = [job for job in suite.jobs(older) if job.name in names or not names]
    if not chosen:
        raise click.UsageError("`upgrade` needs --older")
    jobs = jobs or max(len(os.sched_getaffinity(0)) // suite.CORES_A_JOB, 1)
    sys.exit(int(not asyncio.run(suite.run(folder, chosen, jobs))))


@main.command()
@_planning
@click.argument("machines", nargs=-1, required=True)
def plan(machines, **options):
    """Write a FOLDER to copy to each of several MACHINES."""
    _plan(machines, **options)


@main.command()
@_folder
@click.argument("index", type=int)
@_start
def machine(folder, index, start):
    """Run the nodes and faults of machine number INDEX."""
    asyncio.run(runs.one_of_several(Plan.read(folder), index, start))


@main.command()
@_folder
@_start
def users(folder, start):
    """Run the load on several machines."""
    asyncio.run(runs.users_of_several(Plan.read(folder), start))


@main.command()
@click.argument("folders", nargs=-1, required=True)
@click.option("--skew", default=0.0, help="How far the machines' clocks may differ, in seconds.")
def check(folders, skew):
    """Check the records in FOLDERS."""
    _judge(folders, skew)


main()
