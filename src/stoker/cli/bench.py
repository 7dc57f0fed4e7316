"""The benchmark's commands."""

from __future__ import annotations

import signal
from collections.abc import Callable, Mapping, Sequence
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn

import click

from stoker.cli.options import FILE, FOLDER, Command, stacked

if TYPE_CHECKING:
    from stoker.bench.curves.rows import RunRow
    from stoker.bench.runs import RunRequest


COUNT = click.IntRange(1)
SEED = click.IntRange(0, 2**63 - 1)
POSITIVE = click.FloatRange(0, 1e6, min_open=True)

_NUMBERS_MAX = 10_000


def _numbers(ctx: click.Context, param: click.Parameter, value: str | None) -> list[int]:
    """Numbers with commas between them. 3-5 stands for 3,4,5."""
    numbers: list[int] = []
    for part in () if value is None else value.split(","):
        first, *last = (SEED(end, param, ctx) for end in part.split("-", 1))
        span = range(first, (last or [first])[0] + 1)
        if not 0 < len(span[: _NUMBERS_MAX + 1]) <= _NUMBERS_MAX - len(numbers):
            raise click.BadParameter(f"give 1 to {_NUMBERS_MAX:,} numbers, each range low to high")
        numbers += span
    return list(dict.fromkeys(numbers))


_sets = click.option("--set", "sets", multiple=True, metavar="KEY=VALUE", help="Override one key.")
_sizes = stacked(
    click.option("--scale", type=POSITIVE, default=1.0, help="Multiply instances and sessions."),
    click.option("--speed", type=POSITIVE, default=1.0, help="Divide every duration."),
    _sets,
)
_scenario = stacked(click.argument("scenario"), _sizes)
_one_run = stacked(
    click.option(
        "--policy", help="aware (the default), sticky, blind, pooled or MODULE:ATTRIBUTE."
    ),
    click.option("--cap", type=COUNT, help="The most turns at work at once, before scaling."),
    click.option("--seed", type=int, help="Override the scenario's seed."),
)
_rig = click.option("--rig", is_flag=True, help="Simulate only the policy and the instances.")
_sim = stacked(
    click.option("--sim", is_flag=True, help="Run on a virtual clock and network."), _rig
)
_out = click.option("--out", type=FOLDER, required=True, help="The folder to write to.")
_results = stacked(
    click.option("--jobs", type=COUNT, default=1, help="How many runs go at once."),
    click.option("--results", type=FILE, help="The file of rows.  [default: OUT/results.jsonl]"),
    _out,
)
_many_runs = stacked(_scenario, _sim, _results)


def _need_extra(module: str = "numpy") -> None:
    if not find_spec(module):
        raise click.ClickException(f'this needs {module}: install "stoker[bench]"')


def _say(line: str) -> None:
    click.echo(line, err=True)


def _conclude(report: Mapping[str, Any], out: Path) -> NoReturn:
    from stoker.bench.analysis.summary import passed, summarise

    click.echo(f"{summarise(report)}\nThe report is in {out / 'report.json'}")
    raise SystemExit(0 if passed(report) else 1)


def _job(**options: Any) -> RunRequest:
    from stoker.bench.runs import make_job

    if options["policy"] and options.get("peer"):
        raise click.UsageError("give --policy or --peer, not both")
    return make_job(**options)


def _stop_on_sigterm() -> None:
    """Make SIGTERM act as Ctrl-C. Restore that too, since a shell's background jobs ignore it."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))


@click.command()
@click.argument("scenario", required=False)
@click.option("--draw", "number", type=SEED, metavar="SEED", help="Draw a scenario, and play it.")
@click.option("--dry-run", is_flag=True, help="With --draw: write the scenario's file, and stop.")
@_sizes
@_one_run
@click.option("--peer", help="No Stoker: another router, in front of the same stand-ins.")
@_sim
@click.option("--keep", is_flag=True, help="Keep the cluster's data and the raw records.")
@click.option("--out", type=FOLDER, help="The folder to write to.  [default: out/SCENARIO]")
def bench(out: Path | None, keep: bool, number: int | None, dry_run: bool, **options: Any) -> None:
    """Play a scenario, check every answer, and report the figures.

    SCENARIO is a TOML file, or a bundled name such as smoke or peak. --draw takes its place, and
    writes the drawn file beside the report. The exit code is 0 if the run was valid and broke no
    promise.
    """
    _need_extra()
    from stoker.bench.faults import enter_own_namespaces
    from stoker.bench.harness import run_job

    if (options["scenario"] is None) == (number is None):
        raise click.UsageError("give a scenario or --draw, and not both")
    if number is not None:
        from stoker.bench.draws.drawing import draw

        drawn = draw(number)
        options["scenario"] = str(drawn.write(out or Path("out", drawn.name)))
        click.echo(f"{drawn.name} ({drawn.note}) is in {options['scenario']}")
        if dry_run:
            return
    elif dry_run:
        raise click.UsageError("--dry-run needs --draw")
    job, out = _job(**options), out or Path("out", Path(options["scenario"]).stem)
    if not job.sim:
        enter_own_namespaces(job.scenario.faults)
    _stop_on_sigterm()
    _conclude(run_job(job, out, _say, keep), out)


def _draw(rows: Sequence[RunRow], path: Path, only: str | None = None, best: bool = False) -> None:
    _need_extra("matplotlib")
    from stoker.bench.curves.chart import draw

    draw(rows, path, only, best)
    click.echo(f"The chart is in {path}")


def _runs(*default: str) -> Callable[[Command], Command]:
    return click.option(
        "--run",
        "contenders",
        multiple=True,
        default=default,
        metavar="'NAME[@CAP] [OPTION=VALUE]...'",
        help="A policy or a peer. A cap is a number of turns, or a multiple such as 2x of those "
        f"that work at the roofline.  [default: {', '.join(default)}]",
    )


@click.command()
@_many_runs
@click.option(
    "--sessions",
    callback=_numbers,
    metavar="N,...",
    required=True,
    help="The loads, before scaling.",
)
@click.option("--seeds", callback=_numbers, metavar="N,...", default="1", show_default=True)
@_runs("aware", "sticky", "blind")
def sweep(
    contenders: Sequence[str],
    sessions: list[int],
    seeds: list[int],
    jobs: int,
    results: Path | None,
    out: Path,
    **options: Any,
) -> None:
    """Run policies and peers at several loads, compare them, and draw the curves.

    Points that the results already hold are not run again.
    """
    _need_extra()
    from stoker.bench.curves.points import Grid, read_contender
    from stoker.bench.curves.sweep import Sweep

    grid = Grid(**options)
    runner = Sweep(grid.files, results or out / "results.jsonl", out, jobs, _say)
    rows = runner.run(grid.points(list(map(read_contender, contenders)), sessions, seeds))
    click.echo(_table(rows))
    out.mkdir(parents=True, exist_ok=True)
    _draw(rows, out / "curves.png")
    raise SystemExit(int(runner.failed))


@click.command()
@_many_runs
@click.option("--low", type=COUNT, required=True, help="The least load to try, before scaling.")
@click.option("--high", type=COUNT, required=True, help="The greatest.")
@click.option("--step", type=COUNT, help="Sessions from one load to the next.  [default: 2%]")
@click.option("--seeds", callback=_numbers, metavar="N,...", default="1,2,3", show_default=True)
@click.option("--run", "contender", default="aware", metavar="NAME[@CAP]", help="Policy or peer.")
def capacity(
    contender: str,
    low: int,
    high: int,
    step: int | None,
    seeds: list[int],
    jobs: int,
    results: Path | None,
    out: Path,
    **options: Any,
) -> None:
    """Find the most sessions that are served well on every seed, as are all smaller loads.

    Each load from --low up is run, and simulated under `pooled`, until one falls short on
    slowdown, short steps or throughput.
    """
    _need_extra()
    from stoker.bench.curves.capacity import loads_between, search_capacity, shortfalls
    from stoker.bench.curves.points import Grid, read_contender
    from stoker.bench.curves.sweep import Sweep
    from stoker.bench.runs import POOLED

    if low > high:
        raise click.UsageError("--low is above --high")
    grid, pair = Grid(**options), [read_contender(contender), read_contender(POOLED)]
    runner = Sweep(grid.files, results or out / "results.jsonl", out, jobs, _say)

    def holds(loads: Sequence[int]) -> list[bool]:
        points, yardsticks = (grid.points([each], loads, seeds) for each in pair)
        rows = {row.point: row for row in runner.run(points + yardsticks)}
        if runner.failed:
            raise click.ClickException(f"a run was invalid or broke a promise: see {out}")
        short = set()
        for point, yardstick in zip(points, yardsticks, strict=True):
            for reason in shortfalls(rows[point], rows[yardstick]):
                click.echo(f"At {point.sessions:,} sessions on seed {point.seed}, {reason}")
                short.add(point.sessions)
        return [load not in short for load in loads]

    loads = loads_between(low, high, step)
    found = search_capacity(holds, loads, max(1, jobs // (len(pair) * len(seeds))))
    if found is None:
        raise click.ClickException(f"the capacity is below {low:,} sessions")
    click.echo(f"The capacity is {'at least ' * (found == loads[-1])}{found:,} sessions")


@click.command()
@click.argument("numbers", callback=_numbers, metavar="SEED,...")
@_runs("aware", "sticky", "sticky@0.5x", "sticky@1x", "sticky@2x", "blind", "pooled")
@click.option("--sim/--real", default=True, help="Simulate, or start processes.  [default: sim]")
@_rig
@click.option("--speed", type=POSITIVE, default=1.0, help="Divide every duration.")
@click.option(
    "--seeds", callback=_numbers, metavar="N,...", help="For the sessions.  [default: the draw's]"
)
@_results
def draws(
    numbers: list[int],
    contenders: Sequence[str],
    seeds: list[int],
    jobs: int,
    results: Path | None,
    out: Path,
    **options: Any,
) -> None:
    """Play many drawn scenarios under several policies, and tabulate them.

    Give the draws as in 1-60 or 3,7,10-12. Points that the results already hold are not run again.
    """
    _need_extra()
    from stoker.bench.curves.points import Grid, read_contender
    from stoker.bench.curves.sweep import Sweep
    from stoker.bench.draws.drawing import draw

    entered, notes, points = list(map(read_contender, contenders)), {}, []
    files: dict[str, str] = {}
    for drawn in map(draw, numbers):
        grid = Grid(str(drawn.write(out)), working_turns=drawn.roofline.working_turns, **options)
        files |= grid.files
        notes[drawn.name] = drawn.note
        points += grid.points(entered, [drawn.sessions], seeds or [drawn.seed])
    runner = Sweep(files, results or out / "results.jsonl", out, jobs, _say)
    table = _table(runner.run(points), notes)
    (out / "table.md").write_text(f"{table}\n")
    click.echo(table)
    raise SystemExit(int(runner.failed))


def _table(rows: Sequence[RunRow], notes: Mapping[str, str] | None = None) -> str:
    from stoker.bench.curves.contest import contests
    from stoker.bench.curves.tables import tabulate

    unsound = sum(not row.sound for row in rows)
    warning = f"\nLeft out, as invalid or for a broken promise: {unsound} of {len(rows)} runs."
    return tabulate(contests(rows), notes) + (warning if unsound else "")


@click.command()
@click.argument("results", nargs=-1, required=True, type=FILE)
def compare(results: Sequence[Path]) -> None:
    """Set each policy against the best peer, in files of rows or runs' report.json."""
    _need_extra()
    from stoker.bench.curves.rows import read_rows

    click.echo(_table(read_rows(results)))


@click.command("roofline")
@click.argument("scenario")
@_sets
def show_roofline(scenario: str, sets: Sequence[str]) -> None:
    """Work out the most that a scenario's fleet could serve, without running it."""
    _need_extra()
    from stoker.bench.analysis.roofline import describe
    from stoker.bench.planning.scenario import read_scenario

    click.echo(describe(read_scenario(scenario, sets)))


@click.command()
@click.argument("results", nargs=-1, required=True, type=FILE)
@click.option("--out", type=FILE, help="The chart to write: PNG, SVG or PDF.")
@click.option("--append", type=FILE, help="Add the results to this file of rows.")
@click.option(
    "--only",
    type=click.Choice(["slowdown", "short-steps", "throughput"]),
    help="Draw one figure, and not all three.",
)
@click.option(
    "--best", is_flag=True, help="Draw each policy and peer at its best cap and options for a load."
)
def plot(
    results: Sequence[Path], out: Path | None, append: Path | None, only: str | None, best: bool
) -> None:
    """Draw the curves of stored results: files of rows, or runs' report.json."""
    from stoker.bench.curves.rows import append_rows, read_rows

    if not (out or append):
        raise click.UsageError("give --out, --append or both")
    rows = read_rows(results)
    if append:
        append_rows(append, rows)
    if out:
        _draw(rows, out, only, best)


@click.group("remote-bench")
def remote() -> None:
    """Benchmark a cluster that runs on other machines."""
    _need_extra()


@remote.command()
@_scenario
@_one_run
@click.option("--ledger", required=True, metavar="NAME,...", help="The ledger's machines.")
@click.option("--machines", required=True, metavar="NAME,...", help="Those for everything else.")
@click.option(
    "--load", default="", metavar="NAME,...", help="Those that play the users, and check."
)
@click.option("--hosts", default="", metavar="NAME,...", help="Those that have only a host.")
@click.option("--port", type=click.IntRange(1, 65000), default=7400, help="The first port to use.")
@click.option(
    "--reread/--no-reread",
    default=True,
    help="Read each session's answers again, to see that no fault lost one.  [default: reread]",
)
@_out
def plan(
    ledger: str,
    machines: str,
    load: str,
    hosts: str,
    port: int,
    reread: bool,
    out: Path,
    **options: Any,
) -> None:
    """Deal a scenario out to machines. Copy the new folder to each; it holds secrets."""
    from stoker.bench.remote.run_spec import write_run_spec

    lists = (each.replace(",", " ").split() for each in (ledger, machines, load, hosts))
    members, others, users, for_hosts = lists
    run_spec = write_run_spec(_job(**options), members, others, port, out, users, reread, for_hosts)
    for machine, processes in run_spec.machines.items():
        click.echo(f"{machine}: {' '.join(processes)}")


@remote.command()
@click.argument("folder", type=FOLDER)
@click.argument("machine")
@click.option("--data", type=FOLDER, required=True, help="For the ledger's data, and the logs.")
@click.option("--records", type=FOLDER, required=True, help="For the benchmark's records.")
def serve(folder: Path, machine: str, data: Path, records: Path) -> None:
    """Run one machine's part of the plan in FOLDER, until interrupted."""
    import uvloop

    from stoker.bench.remote import machine as part
    from stoker.bench.remote.run_spec import read_run_spec

    _stop_on_sigterm()
    uvloop.run(part.serve(read_run_spec(folder), machine, data.resolve(), records.resolve(), _say))


@remote.command()
@click.argument("folder", type=FOLDER)
@_out
def drive(folder: Path, out: Path) -> None:
    """Play the plan in FOLDER against its machines, gather their records, and report.

    SIGUSR1 ends the measured window early, and then the drain.
    """
    from stoker.bench.remote.driver import run_remote
    from stoker.bench.remote.run_spec import read_run_spec

    _stop_on_sigterm()
    _conclude(run_remote(read_run_spec(folder), out.resolve(), _say), out)


@remote.command()
@click.argument("folder", type=FOLDER)
@click.argument("do", type=click.Choice(["deploy", "starve"]))
@click.option("--data", type=FOLDER, required=True, help="As it was given to `serve`.")
@click.option("--for", "for_s", type=POSITIVE, default=60.0, help="How many seconds to starve.")
@click.option("--in-place", is_flag=True, help="Deploy nodes of instances with `node --replace`.")
def fault(folder: Path, do: str, data: Path, for_s: float, in_place: bool) -> None:
    """Restart or starve this machine's part of the plan in FOLDER.

    Prints the fault when it is over, as an entry for `report --faults`.
    """
    import msgspec
    import uvloop

    from stoker.bench.remote import faults
    from stoker.bench.remote.run_spec import read_run_spec

    _stop_on_sigterm()
    run_spec, data = read_run_spec(folder), data.resolve()
    doing = (
        faults.deploy(run_spec, data, in_place) if do == "deploy" else faults.starve(data, for_s)
    )
    click.echo(msgspec.json.encode(uvloop.run(doing)))


@remote.command()
@click.argument("folder", type=FOLDER)
@click.option("--records", type=FOLDER, required=True, help="As it was given to `serve`.")
@click.option("--epoch", type=float, required=True, help="Second 0, as `drive` printed it.")
@click.option("--every", type=POSITIVE, default=60.0, help="Seconds in a line.  [default: 60]")
@click.option(
    "--one-in", type=COUNT, default=7, help="Of this machine's part of the sessions.  [default: 7]"
)
def peek(folder: Path, records: Path, epoch: float, every: float, one_in: int) -> None:
    """On a --load machine, show how the run of the plan in FOLDER has gone so far."""
    from stoker.bench.analysis.summary import stretch_row
    from stoker.bench.remote import peeking
    from stoker.bench.remote.checking import COPIES
    from stoker.bench.remote.run_spec import read_run_spec

    for each in peeking.peek(read_run_spec(folder).job, records / COPIES, epoch, every, one_in):
        click.echo(f"{each['at_s']:7.0f} s  {stretch_row(each)}")


@remote.command()
@click.argument("out", type=FOLDER)
@click.option("--faults", type=FILE, help="A JSON list of the faults that were made meanwhile.")
@click.option(
    "--plan", "folder", type=FOLDER, help="For a run whose --load machines have its records."
)
def report(out: Path, faults: Path | None, folder: Path | None) -> None:
    """Write the report of the run in OUT again, with figures for each fault.

    A fault is {"do", "began_at", "ended_at", "target", "victims"}, in Unix time; the last two are
    optional. Time with most of a ledger's members among the victims is left out of step times.
    """
    from stoker.bench.remote.driver import report_again
    from stoker.bench.remote.run_spec import read_run_spec

    _conclude(report_again(out, faults, read_run_spec(folder) if folder else None), out)


COMMANDS: list[click.Command] = [
    bench,
    sweep,
    capacity,
    draws,
    compare,
    plot,
    show_roofline,
    remote,
]
