"""The benchmark's commands."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

POSITIVE = click.FloatRange(0, 1e6, min_open=True)
FOLDER = click.Path(file_okay=False, path_type=Path)


@contextmanager
def _bench_extra() -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        if error.name not in ("numpy", "matplotlib"):
            raise
        raise click.ClickException(f'{error}. Install "stoker[bench]".') from None


def _say(line: str) -> None:
    click.echo(line, err=True)


@click.command()
@click.argument("scenario")
@click.option(
    "--scale", type=POSITIVE, default=1.0, help="Multiply instances, sessions and tenants."
)
@click.option("--speed", type=POSITIVE, default=1.0, help="Divide every duration.")
@click.option("--policy", help="aware (the default), sticky, blind, or MODULE:ATTRIBUTE.")
@click.option("--peer", help="No Stoker: another router, in front of the same stand-ins.")
@click.option("--cap", type=click.IntRange(1), help="The most turns at work, before scaling.")
@click.option("--seed", type=int, help="Override the scenario's seed.")
@click.option("--set", "sets", multiple=True, metavar="KEY=VALUE", help="Override one key.")
@click.option("--sim", is_flag=True, help="Run on a virtual clock and network.")
@click.option("--keep", is_flag=True, help="Keep the cluster's data and the raw records.")
@click.option("--out", type=FOLDER, required=True, help="Where to write the report.")
def bench(
    scenario: str,
    scale: float,
    speed: float,
    policy: str | None,
    peer: str | None,
    cap: int | None,
    seed: int | None,
    sets: tuple[str, ...],
    sim: bool,
    keep: bool,
    out: Path,
) -> None:
    """Play SCENARIO, a TOML file or a bundled name such as smoke, and check every answer.

    Exits with 0 if the run was valid and broke no promise.
    """
    if policy and peer:
        raise click.UsageError("give --policy or --peer, not both")
    with _bench_extra():
        from stoker.bench.analysis.report import passed
        from stoker.bench.harness import run_job
    from stoker.bench.faults import enter_own_namespaces
    from stoker.bench.runs import Job
    from stoker.bench.scenario import read_scenario, scaled
    from stoker.bench.summary import summarise

    job = Job(
        scenario=read_scenario(scenario, sets, scale, seed),
        scale=scale,
        speed=speed,
        policy=policy or "aware",
        peer=peer,
        cap=cap and scaled(cap, scale),
        sim=sim,
    )
    if not sim:
        enter_own_namespaces(job.scenario.faults)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    report = run_job(job, out, _say, keep)
    click.echo(summarise(report))
    click.echo(f"The report is in {out / 'report.json'}")
    raise SystemExit(0 if passed(report) else 1)


COMMANDS = [bench]
