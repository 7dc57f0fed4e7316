"""`stoker status` and `stoker drain`."""

from __future__ import annotations

import time
from typing import TYPE_CHECKING

import click

from stoker.cli.connection import connected
from stoker.cli.text import echo, echo_json, echo_table
from stoker.errors import Conflict
from stoker.observe.wording import counted

if TYPE_CHECKING:
    from stoker.client import Client
    from stoker.observe.overview import LoadView, MemberView, Overview

_DRAIN_POLL_S = 0.5
_FORGET_WAIT_S = 10.0
"""A node that has only just stopped counts as running until its silence is noticed."""
_LOAD_HEADINGS = ["running", "queued", "cache", "prefill", "hits predicted", "observed"]


@click.command()
@click.option("--instances", is_flag=True, help="Also list every instance.")
@connected
def status(client: Client, as_json: bool, instances: bool) -> None:
    """Show the cluster at a glance, and what is wrong with it."""
    overview = client.overview()
    if as_json:
        echo_json(overview)
        return
    _echo_figures(overview)
    echo()
    rows = [[p.name, str(len(p.instances)), *_load(p, p.serves_models)] for p in overview.pools]
    echo_table(["pool", "instances", *_LOAD_HEADINGS], rows)
    if instances:
        echo()
        rows = [
            [each.name, each.node, each.state, *_load(each, pool.serves_models)]
            for pool in overview.pools
            for each in pool.instances
        ]
        echo_table(["instance", "node", "state", *_LOAD_HEADINGS], rows)
    echo()
    _echo_hosts_and_ledgers(overview)
    echo()
    for warning in overview.warnings:
        echo(f"warning: {warning}", fg="yellow")
    if not overview.warnings:
        echo("No warnings.", fg="green")


def _echo_figures(overview: Overview) -> None:
    admission, concurrency, short = overview.door, overview.gate, overview.short_steps
    sessions = [f"{count:,} {state}" for state, count in overview.sessions.items() if count]
    rate = "" if admission.limit_per_s is None else f", limit {admission.limit_per_s:,.1f}/s"
    limit = "" if concurrency.limit is None else f", limit {concurrency.limit:,.0f}"
    lines = {
        "app": f"{overview.app}, version {overview.version}; agents: {', '.join(overview.agents)}",
        "policy": f"{overview.policy}; global controller: {overview.global_controller or 'none'}",
        "sessions": ", ".join(sessions) or "none",
        **{
            f"version {version}": f"{running:,} in the middle of a run, {resting:,} between turns"
            for version, (running, resting) in overview.old_versions.items()
        },
        "work": f"{overview.steps_per_s:,.0f} steps/s, {overview.pending_futures:,} pending",
        "admission": f"{admission.waiting:,} in line, {admission.admitted_per_s:,.1f} admitted/s, "
        f"{admission.refused_per_s:,.1f} refused/s{rate}",
        "concurrency": f"{counted(concurrency.running, 'agent')} running, "
        f"{concurrency.held:,} held{limit}",
        "short steps": f"{short.total_late:,} of {short.total:,} took over 3x their service time",
    }
    for label, line in lines.items():
        echo(f"{label:<12} {line}")


def _load(view: LoadView, serves_models: bool) -> list[str]:
    shares = view.cache_fill, view.prefill_busy, view.hit_rate_predicted, view.hit_rate_observed
    cells = [f"{share:.0%}" if serves_models else "-" for share in shares]
    if view.cache_fill > 1:
        cells[0] = f"full, {view.cache_fill:.1f}x needed"
    return [f"{view.running:,}/{view.slots:,}", f"{view.queued:,}", *cells]


def _echo_hosts_and_ledgers(overview: Overview) -> None:
    if len(overview.cells) > 1:
        rows = [
            [
                *(f"{n:,}" for n in (it.cell, it.hosts, it.shards, it.live_sessions)),
                it.global_controller or "none",
            ]
            for it in overview.cells
        ]
        echo_table(["cell", "hosts", "shards", "sessions", "global controller"], rows)
        echo()
    rows = [
        [
            host.name,
            *(f"{count:,}" for count in (host.shards, host.live_sessions, host.pending_futures)),
            *(f"{ms:.1f} ms" for ms in (host.commit_ms_p50, host.commit_ms_p99)),
            *(f"{share:.0%}" for share in (host.memory, host.load)),
        ]
        for host in overview.hosts
    ]
    echo_table(
        ["host", "shards", "sessions", "pending", "commit p50", "p99", "memory", "load"], rows
    )
    echo()
    members = (member for ledger in overview.ledgers for member in ledger.members)
    rows = [[each.name, each.role, *_sizes(each)] for each in members]
    echo_table(["ledger member", "role", "size", "blobs", "of"], rows)


def _sizes(member: MemberView) -> list[str]:
    blobs = (member.blobs.used_bytes, member.blobs.quota_bytes) if member.blobs else (None, None)
    return ["" if it is None else f"{it / 1e6:,.1f} MB" for it in (member.used_bytes, *blobs)]


@click.command()
@click.argument("name")
@click.option("--undo", is_flag=True, help="Give it work again.")
@click.option("--wait/--no-wait", default=True, help="Wait until it holds nothing.")
@connected
def drain(client: Client, as_json: bool, name: str, undo: bool, wait: bool) -> None:
    """Move all work off a node or an instance, so that it can be stopped."""
    remaining, shown = client.drain(name, undo=undo), None
    while remaining and wait and not undo:
        if remaining != shown:
            echo(f"{name} is still handing over its work: {remaining:,} left", err=True)
        time.sleep(_DRAIN_POLL_S)
        remaining, shown = client.drain_remaining(name), remaining
    if as_json:
        echo_json({"name": name, "draining": not undo, "remaining": remaining})
    elif undo:
        echo(f"{name} takes work again")
    else:
        echo(f"{name} is draining; {remaining:,} left" if remaining else f"{name} is drained")


@click.command()
@click.argument("name")
@connected
def forget(client: Client, as_json: bool, name: str) -> None:
    """Forget a node that has stopped for good, so that no call waits for it."""
    deadline_s = time.monotonic() + _FORGET_WAIT_S
    while True:
        try:
            client.forget(name)
            break
        except Conflict:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(_DRAIN_POLL_S)
    if as_json:
        echo_json({"name": name, "forgotten": True})
    else:
        echo(f"{name} is forgotten")


COMMANDS = [status, drain, forget]
