"""The command that comes before an upgrade."""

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
    """Prepare to move a cluster to this release."""


@upgrade.command()
@click.argument("backup", type=click.Path(dir_okay=False, path_type=Path))
@click.argument("app")
@click.option("--json", "as_json", is_flag=True, help="Print JSON, with every session's id.")
def check(backup: Path, app: str, as_json: bool) -> None:
    """List the sessions in BACKUP that would park under this release and APP.

    It replays each live agent and opens each object's snapshot. It calls no tool or model, and
    reaches no cluster. The exit status is 1 if any session would park.
    """
    from stoker.cluster.nodes import runtime

    runtime.settle_interpreter()  # Agents must iterate over sets as they do on a host.
    from stoker.cluster.upgrade import check_backup

    with redirect_stdout(sys.stderr):  # The app may print.
        findings = check_backup(backup, app)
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
    sys.exit(bool(findings.would_park))
