"""What an operator does to the ledger's members. Each function returns the text to show."""

import asyncio
import socket
from contextlib import aclosing, suppress
from pathlib import Path

from stoker.blobs.interface import MemberState
from stoker.config import ClusterConfig, LedgerConfig, LedgerMember, split_address
from stoker.errors import ConfigError
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import StartMode, SupervisorReport
from stoker.ledger.supervisor.folder import OVERRIDE_S, MemberFolder
from stoker.ledger.supervisor.member import url
from stoker.ledger.supervisor.raft_membership import RaftMembership


def find_member(config: ClusterConfig, name: str) -> tuple[LedgerConfig, LedgerMember]:
    members = {each.name: (ledger, each) for ledger in config.ledgers for each in ledger.members}
    if name not in members:
        nodes = ", ".join(node.name for node in config.nodes[:20])
        raise ConfigError(
            f"{name!r} is not one of the ledger's members ({', '.join(members)}). "
            f"The other nodes are {nodes}"
        )
    return members[name]


async def describe(config: ClusterConfig) -> str:
    lines = []
    for ledger in config.ledgers:
        client = EtcdLedger(ledger, config.tls)
        try:
            asked = reports.gather(ledger, config.tls), client.blobs.members()
            gathered, blobs = await asyncio.gather(*asked)
        finally:
            await client.close()
        lines += [f"{name}: {_state(report, blobs[name])}" for name, report in gathered.items()]
    return "\n".join(lines)


def _state(report: SupervisorReport | None, blobs: MemberState | None) -> str:
    if report is None:
        return "its supervisor does not answer"
    log = f"log at term {report.log.term}, index {report.log.index}" if report.log else "no log"
    if report.starting:
        return f"{log}; starting"
    if report.running:
        return f"{log}; {'catching up' if report.unfit else _blob_state(blobs)}"
    return f"{log}; waiting: {report.waiting or 'it has just started'}"


def _blob_state(blobs: MemberState | None) -> str:
    if blobs is None:
        return "its blob server does not answer"
    if blobs.lacking:
        return f"catching up, with {blobs.lacking:,} blobs to copy"
    if blobs.awaited:
        return f"it votes, but has yet to compare its blobs with {', '.join(sorted(blobs.awaited))}"
    return "running" if blobs.caught_up else "catching up"


async def replace(config: ClusterConfig, name: str) -> str:
    async with aclosing(RaftMembership(*find_member(config, name), config.tls)) as membership:
        for peer in await with_retries(membership.replaced_peers):
            runs = await reports.etcd_listens(peer, config.tls)
            await membership.ledger.blobs.await_copies(leaving=name if runs else "")
        evicted = await with_retries(membership.evict_strangers)
    done = f"Removed the member at {evicted[0]}." if evicted else "There is no member to remove."
    return f"{done} Once {name} is started, it catches up and then votes."


def _check_no_original(folder: MemberFolder, alone: bool) -> None:
    """Refuse to start a copy while its original runs: as etcd replays, it calls the old members."""
    moved = f"{folder.data} served at another address"
    if not alone:
        raise ConfigError(f"{moved}, so it can start only with --alone")
    for peer in sorted(folder.listed_peers()):
        with (
            suppress(OSError),
            socket.create_connection(split_address(peer.partition("://")[2]), 2),
        ):
            raise ConfigError(
                f"{moved}, and its member at {peer} is running. Stop that cluster first, or to "
                "run a copy beside it, back it up and restore it"
            )


def force_start(config: ClusterConfig, name: str, alone: bool) -> str:
    _, member = find_member(config, name)
    folder = MemberFolder(Path(config.data) / name)
    if folder.read_log() is None:
        raise ConfigError(f"{folder.data} holds no log. Run this on the machine that has {name}")
    if folder.moved_from_elsewhere(url(member.peer, config.tls)):
        _check_no_original(folder, alone)
    folder.leave_override(StartMode.ALONE if alone else StartMode.RESUME)
    return (
        f"If {name} is waiting, it starts now; if not, start it within {OVERRIDE_S // 60} minutes."
    )
