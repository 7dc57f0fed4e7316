"""Which of a cluster's or a backup's sessions would park under this release and a given app."""

import asyncio
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from stoker.cluster.admin import take_backup
from stoker.cluster.configuration.configfile import parse_config
from stoker.cluster.data import backup
from stoker.cluster.data.sessions import Damage, LiveSession, live_sessions
from stoker.config import ClusterConfig
from stoker.gateway.agent import app as gateway_app
from stoker.host.replay_check import moves_on, why_parks
from stoker.sandbox.tenancy import check_import
from stoker.workflow.app import App
from stoker.workflow.calls import Parked
from stoker.workflow.loading import load_app


class Finding(Struct):
    session: str
    tenant: str
    agent: str
    reason: str


class UpgradeFindings(Struct):
    live: int
    """How many sessions were checked."""
    would_park: list[Finding]
    needed_by: dict[str, int] = {}
    """For each version in the app's `previous`: how many sessions would stay on it."""


def check_cluster(file: Path, app: str) -> UpgradeFindings:
    """Check a backup of the running cluster, taken now. It puts no load on the hosts."""
    load_app(app)  # A mistake in it need not wait for the copy.
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(take_backup(parse_config(file), copy := Path(folder, "backup")))
        return check_backup(copy, app)


def check_backup(path: Path, app: str) -> UpgradeFindings:
    """Raises `ConfigError` for an app that hosts or sandboxes would refuse."""
    loaded = load_app(app)
    check_import(ClusterConfig(app=app, tenants=backup.summarise(path).served.tenants or {}))
    header, ledger = backup.load(path)
    return check_sessions(live_sessions(ledger, header.shards), loaded)


def check_sessions(sessions: Iterable[LiveSession | Damage], app: App) -> UpgradeFindings:
    apps, findings = app.versions() | gateway_app.versions(), UpgradeFindings(0, [])
    findings.needed_by = dict.fromkeys([*app.versions()][1:], 0)
    for session in sessions:
        findings.live += 1
        if isinstance(session, Damage):
            findings.would_park.append(Finding(session.key, "", "", session.reason))
            continue
        key, history, was_at_rest = session
        version = history.opened.version
        if version in findings.needed_by:
            findings.needed_by[version] += 1
            with suppress(Parked):
                findings.needed_by[version] -= moves_on(key, history, was_at_rest, apps)
        if reason := why_parks(key, history, was_at_rest, apps, app.code):
            opened = history.opened
            findings.would_park.append(Finding(key, opened.tenant, opened.agent, reason))
    findings.would_park.sort(key=lambda finding: finding.session)
    return findings
