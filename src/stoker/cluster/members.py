"""What an operator does to the ledger's members. Each function returns the text to show."""

import asyncio
import socket
from collections.abc import Mapping
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path

from stoker.blobs.interface import MemberState
from stoker.config import ClusterConfig, LedgerConfig, LedgerMember, split_address
from stoker.errors import ConfigError
from stoker.frames.messages import FramesUnavailable
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.frame_keys import any_log_exists
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import StartMode, SupervisorReport
from stoker.ledger.supervisor.folder import OVERRIDE_S, MemberFolder
from stoker.ledger.supervisor.member import url
from stoker.ledger.supervisor.raft_membership import RaftMembership

_RUNNING = "running"


def find_member(config: ClusterConfig, name: str) -> tuple[LedgerConfig, LedgerMember]:
    members = {each.name: (ledger, each) for ledger in config.ledgers for each in ledger.members}
    if name not in members:
        nodes = ", ".join(node.name for node in config.nodes[:20])
        raise ConfigError(
            f"{name!r} is not one of the ledger's members ({', '.join(members)}). "
            f"The other nodes are {nodes}. To add a node that the file lacks, give --join"
        )
    return members[name]


async def describe(config: ClusterConfig) -> str:
    lines = []
    for ledger in config.ledgers:
        client = EtcdLedger(ledger, config.tls)
        try:
            asked = reports.gather(ledger, config.tls), client.blobs.members()
            gathered, blobs = await asyncio.gather(*asked)
            frames = await _frame_states(client, gathered)
        finally:
            await client.close()
        for name, report in gathered.items():
            lines.append(f"{name}: {_state(report, blobs[name], frames.get(name, _RUNNING))}")
    return "\n".join(lines)


async def _frame_states(
    client: EtcdLedger, gathered: Mapping[str, SupervisorReport | None]
) -> dict[str, str]:
    """Of the members that run. There are none in a ledger that has never had frames."""

    async def state(name: str) -> str:
        try:
            frames = await client.frames.state_of(name)
        except FramesUnavailable:
            return "its frame server does not answer"
        if frames.lacking:
            return f"catching up, with {frames.lacking:,} frames to copy"
        if frames.awaited:
            return f"it votes, but has yet to compare its frames with {', '.join(frames.awaited)}"
        return _RUNNING

    if not any(report and report.has_frames for report in gathered.values()):
        return {}
    running = [name for name, report in gathered.items() if report and report.running]
    return dict(zip(running, await asyncio.gather(*map(state, running)), strict=True))


def _state(
    report: SupervisorReport | None, blobs: MemberState | None, frames: str = _RUNNING
) -> str:
    if report is None:
        return "its supervisor does not answer"
    log = f"log at term {report.log.term}, index {report.log.index}" if report.log else "no log"
    if report.starting:
        return f"{log}; starting"
    if report.running:
        state = "catching up" if report.unfit else _blob_state(blobs)
        return f"{log}; {frames if state == _RUNNING else state}"
    return f"{log}; waiting: {report.waiting or 'it has just started'}"


def _blob_state(blobs: MemberState | None) -> str:
    if blobs is None:
        return "its blob server does not answer"
    if blobs.lacking:
        return f"catching up, with {blobs.lacking:,} blobs to copy"
    if blobs.awaited:
        return f"it votes, but has yet to compare its blobs with {', '.join(sorted(blobs.awaited))}"
    return _RUNNING if blobs.caught_up else "catching up"


async def _require_frames(ledger: EtcdLedger, leaving: str, runs: bool) -> None:
    """Raise unless the others make a majority that has copied the frames."""
    if not await any_log_exists(ledger):
        return
    others = [each.name for each in (await ledger.health()).members if each.name != leaving]
    whole = 0
    for name in others:
        with suppress(FramesUnavailable):
            state = await ledger.frames.state_of(name)
            # A survivor knows a lost member by its old name, which the file may no longer have.
            awaited = state.awaited if runs else {*state.awaited}.intersection(others)
            whole += not (state.lacking or awaited)
    if 2 * whole <= len(others) + 1:
        raise FramesUnavailable(
            "the others have yet to copy the frames, which would leave some on no majority. See "
            "`stoker ledger members`"
        )


async def replace(config: ClusterConfig, name: str) -> str:
    async with aclosing(RaftMembership(*find_member(config, name), config.tls)) as membership:
        for peer in await with_retries(membership.replaced_peers):
            runs = await reports.etcd_listens(peer, config.tls)
            await membership.ledger.blobs.await_copies(leaving=name if runs else "")
            await with_retries(partial(_require_frames, membership.ledger, name, runs))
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
