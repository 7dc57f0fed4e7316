"""The command that comes before a deploy or an upgrade."""

import sys
from collections import defaultdict
from contextlib import redirect_stdout
from pathlib import Path

import click

from stoker.cli.text import echo, echo_json
from stoker.observe.wording import counted

IDS_SHOWN_MAX = 20


@click.group()
def upgrade() -> None:
    """Prepare to move a cluster to a changed app, or to this release."""


@upgrade.command()
@click.argument("source", type=click.Path(dir_okay=False, path_type=Path))
@click.argument("app")
@click.option("--json", "as_json", is_flag=True, help="Print JSON, with every session's id.")
def check(source: Path, app: str, as_json: bool) -> None:
    """List the live sessions that APP and this release could not carry on.

    SOURCE is a running cluster's .toml file, or a backup. The check replays each live agent and
    opens each object's snapshot. It calls no tool or model, and changes no session. The exit
    status is 1 if it lists any.
    """
    from stoker.cluster.nodes import runtime

    runtime.settle_interpreter()  # Agents must iterate over sets as they do on a host.
    from stoker.cluster.upgrade import check_backup, check_cluster

    with redirect_stdout(sys.stderr):  # The app may print.
        findings = (check_cluster if source.suffix == ".toml" else check_backup)(source, app)
    if as_json:
        echo_json(findings)
    else:
        groups = defaultdict[tuple[str, str], list[str]](list)
        for each in findings.would_park:
            groups[each.agent, each.reason].append(each.session)
        for (agent, reason), ids in groups.items():
            more = f" and {len(ids) - IDS_SHOWN_MAX:,} more" * (len(ids) > IDS_SHOWN_MAX)
            echo(f"{agent or 'damaged'}: {', '.join(ids[:IDS_SHOWN_MAX])}{more}\n  {reason}\n")
        echo(
            f"{len(findings.would_park):,} of {counted(findings.live, 'live session')} would park."
        )
        for version, count in findings.needed_by.items():
            needs = (
                f"{counted(count, 'session')} would stay on it" if count else "it can be dropped"
            )
            echo(f"Version {version}: {needs}.")
    sys.exit(bool(findings.would_park))
