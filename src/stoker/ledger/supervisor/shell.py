"""The supervisor's loop: wait to be admitted, run etcd, and look after it until it exits."""

import asyncio
import contextlib
import logging
import shutil
from functools import partial
from pathlib import Path

from stoker.config import LedgerConfig, LedgerMember, TlsConfig
from stoker.errors import ConfigError
from stoker.ledger.binary import Version, check_flags, check_upgrade, etcd_version, find_etcd
from stoker.ledger.clocks import keep_telling_time
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.leash import leashed
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import (
    Log,
    Report,
    Start,
    Wait,
    after_barrier,
    without_majority,
)
from stoker.ledger.supervisor.folder import Folder
from stoker.ledger.supervisor.member import (
    check_ports,
    coarsen_timers,
    etcd_command,
    etcd_environment,
    url,
)
from stoker.ledger.supervisor.membership import Membership
from stoker.ledger.supervisor.shredder import Shredder
from stoker.ledger.supervisor.sockets import Sockets
from stoker.ledger.supervisor.upkeep import Upkeep
from stoker.ledger.supervisor.wal import commit_whole_log

log = logging.getLogger(__name__)

FREE_BYTES_MIN = 160 << 20
"""etcd allocates two log segments of 64 MB as it starts."""
_POLL_S = 0.1
_UPKEEP_S = 1.0
_COMPLAINT_GAP_S = 5.0
_DISTRUST_S = 10.0
_STOP_GRACE_S = 1.5
_EXIT_WAIT_S = 3.0


class Supervisor:
    def __init__(
        self,
        ledger: LedgerConfig,
        member: LedgerMember,
        folder: Path,
        tls: TlsConfig | None,
        shards: int,
    ) -> None:
        self._shards = shards
        self._ledger = ledger
        self._member = member
        self._folder = Folder(folder)
        self._tls = tls
        self._log: Log | None = None
        self._log_known = False
        self._peer_url = url(member.peer, tls)
        self._moved = False
        self._running = False
        self._served = False
        self._waiting = ""
        self._distrusted_until = 0.0

    async def run(self) -> None:
        """Keep the member in the cluster until cancelled."""
        self._vet_etcd()
        coarsen_timers()
        self._folder.prepare()
        async with reports.serving(self._member, self._tls, self._report):
            await self._read_disk()
            while True:
                membership = Membership(self._ledger, self._member, self._tls)
                async with contextlib.aclosing(membership):
                    await self._run_etcd(*await self._admitted(membership), membership)
                await self._read_disk()
                await asyncio.sleep(_POLL_S if self._served else _UPKEEP_S)

    def _vet_etcd(self) -> Version:
        """An etcd that fails to start costs the member its disk, so rule the program out first."""
        version = etcd_version(find_etcd())
        if last := self._folder.read_stamp().etcd:
            check_upgrade(self._folder.data, last, version)
        return version

    async def _read_disk(self) -> None:
        await self._outlast_earlier_etcd()
        self._log = await asyncio.to_thread(self._folder.read_log)
        self._moved = bool(self._log and self._log.used) and await asyncio.to_thread(
            self._folder.moved_from_elsewhere, self._peer_url
        )
        self._log_known = True

    async def _outlast_earlier_etcd(self) -> None:
        """One that was killed with its supervisor may take a moment to go."""
        for _ in range(round(_EXIT_WAIT_S / _POLL_S)):
            with contextlib.suppress(ConfigError):
                return check_ports(self._member)
            await asyncio.sleep(_POLL_S)
        check_ports(self._member)

    def _report(self) -> Report | None:
        if not self._log_known:
            return None
        unfit = self._folder.learner_mark.exists() or self._distrusted or self._short_of_space
        starting = self._running and not self._served
        unfit = unfit or (self._moved and not self._running)
        peers = tuple(member.peer for member in self._ledger.members)
        return Report(self._log, self._running, unfit, self._waiting, starting, peers)

    @property
    def _distrusted(self) -> bool:
        return not self._running and asyncio.get_running_loop().time() < self._distrusted_until

    @property
    def _short_of_space(self) -> bool:
        return not self._running and shutil.disk_usage(self._folder.path).free < FREE_BYTES_MIN

    async def _admitted(self, membership: Membership) -> tuple[Version, list[str]]:
        """Wait until it is safe to start, and return etcd's version and command."""
        clock = asyncio.get_running_loop().time
        complained_at = clock()
        while True:
            try:
                verdict = await self._decide(membership)
                if isinstance(verdict, Start):
                    return await self._prepare(verdict, membership)
            except LedgerUnavailable as error:
                verdict = Wait(str(error))
            self._waiting = verdict.reason
            if clock() - complained_at >= _COMPLAINT_GAP_S:
                log.warning("not starting yet: %s", verdict.reason)
                complained_at = clock()
            await asyncio.sleep(_POLL_S)

    async def _decide(self, membership: Membership) -> Start | Wait:
        if self._short_of_space:
            return Wait(f"{self._folder.path} has under {FREE_BYTES_MIN >> 20} MiB free")
        start = self._folder.take_override() if self._log else None
        # `force-start --alone` has made sure that the members which a moved disk names are down.
        if start and (start is Start.ALONE or not self._moved):
            log.warning("starting on an operator's word: confirmed writes may be lost")
            return start
        with contextlib.suppress(LedgerUnavailable):
            barrier = await membership.barrier()
            return after_barrier(Report(self._log, unfit=self._distrusted), barrier)
        if self._moved:
            return Wait(
                f"its disk served at another address than {self._peer_url}, so it may be a copy of "
                "another cluster's. To copy or move a cluster, back it up and restore it"
            )
        strangers: list[LedgerMember] = []
        gathered = await reports.gather(self._ledger, self._tls, strangers.append)
        if strangers:
            return Wait(f"the supervisor at {strangers[0].supervisor} belongs to another cluster")
        return without_majority(self._member.name, gathered | {self._member.name: self._report()})

    async def _prepare(self, start: Start, membership: Membership) -> tuple[Version, list[str]]:
        version, peers = self._vet_etcd(), None
        settings = self._ledger, self._member, self._folder.data, self._tls, self._shards
        command = partial(etcd_command, version, *settings)
        check_flags(command())
        if start in (Start.REJOIN, Start.TAKE_SEAT):
            await membership.check_joinable(version)
            self._folder.mark_learner()
            peers = await (membership.reseat() if start is Start.REJOIN else membership.peers())
            self._log = None
            await asyncio.to_thread(self._folder.discard_data)
        elif start is Start.ALONE:
            await asyncio.to_thread(commit_whole_log, self._folder.data)
        log.info("starting etcd", extra={"how": start.name.lower()})
        return version, command(peers) + (["--force-new-cluster"] if start is Start.ALONE else [])

    async def _run_etcd(self, version: Version, command: list[str], membership: Membership) -> None:
        self._running, self._served, self._waiting = True, False, ""
        etcd = await asyncio.create_subprocess_exec(*leashed(command), env=etcd_environment())
        try:
            async with asyncio.TaskGroup() as tasks:
                upkeep = Upkeep(self._ledger, membership.ledger, membership.own, self._folder.data)
                tending = self._tend(membership, upkeep, etcd)
                chores = tending, upkeep.keep_compacting(), self._shred()
                running = [tasks.create_task(chore) for chore in chores]
                running.append(tasks.create_task(self._stamp_disk(version, membership)))
                telling_time = keep_telling_time(membership.ledger, self._member.name)
                running.append(tasks.create_task(telling_time))
                if version.series >= (3, 5):
                    running.append(tasks.create_task(_limit_silence(etcd.pid)))
                code = await etcd.wait()
                for task in running:
                    task.cancel()
        finally:
            await _stop(etcd)
        self._running = self._log_known = False
        self._waiting = f"its etcd exited with code {code}"
        log.error("etcd exited", extra={"code": code})
        if code >= 0 and not self._served and not self._short_of_space:
            self._distrusted_until = asyncio.get_running_loop().time() + _DISTRUST_S

    async def _stamp_disk(self, version: Version, membership: Membership) -> None:
        """Once etcd serves from it. A full disk or a full ledger only puts that off."""
        while True:
            await asyncio.sleep(_POLL_S)
            with contextlib.suppress(LedgerUnavailable, OSError):
                if self._served:
                    if not self._folder.amend_stamp(etcd=version, peer_url=self._peer_url).founding:
                        self._folder.amend_stamp(founding=await membership.founding())
                    return

    async def _shred(self) -> None:
        with contextlib.closing(Shredder(self._folder.data)) as shredder:
            while True:
                shredder.step()
                await asyncio.sleep(_UPKEEP_S)

    async def _tend(
        self, membership: Membership, upkeep: Upkeep, etcd: asyncio.subprocess.Process
    ) -> None:
        while True:
            # etcd answers only once it has committed its own arrival.
            status = await membership.own.status()
            if status is None:
                await asyncio.sleep(_POLL_S)
                continue
            self._served, self._distrusted_until = True, 0.0
            header, index = status.header, status.raft_applied_index
            ids, stamp = (header.cluster_id, header.member_id), self._folder.read_stamp()
            self._log = Log(*ids, status.raft_term, index, index, stamp.founding)
            try:
                if status.is_learner:
                    await membership.promote(header.member_id)
                    log.info("caught up, and promoted to vote")
                self._folder.learner_mark.unlink(missing_ok=True)
                await upkeep.step(status)
                await membership.record(index)
            except LedgerUnavailable as error:
                log.debug("upkeep failed", extra={"cause": str(error)})
            if await upkeep.needs_restart(self._ledger.members.index(self._member)):
                log.warning("the ledger is full: restarting etcd with room to delete")
                return await _stop(etcd)
            await asyncio.sleep(_UPKEEP_S)


async def _limit_silence(pid: int) -> None:
    try:
        with contextlib.closing(Sockets(pid)) as sockets:
            while True:
                await asyncio.sleep(_UPKEEP_S)
                sockets.limit_new()
    except OSError as error:
        if not isinstance(error, FileNotFoundError | ProcessLookupError):  # etcd has exited.
            log.warning("this etcd will be slow to recover from a partition: %s", error.strerror)


async def _stop(etcd: asyncio.subprocess.Process) -> None:
    """On SIGTERM a leader hands over, which cannot finish if the others are stopping too."""
    with contextlib.suppress(ProcessLookupError):
        etcd.terminate()
        try:
            await asyncio.wait_for(etcd.wait(), _STOP_GRACE_S)
        except TimeoutError:
            etcd.kill()
            await etcd.wait()
