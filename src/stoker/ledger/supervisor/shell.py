"""The supervisor's loop: wait to be admitted, run etcd until it exits, and begin again."""

import asyncio
import contextlib
import logging
import math
import secrets
import shutil
import socket
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from stoker.config import LedgerConfig, LedgerMember, TlsConfig
from stoker.errors import ConfigError
from stoker.ledger.binary import Version, check_flags, check_upgrade, etcd_version, find_etcd
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import (
    Barrier,
    Log,
    NotYet,
    StartMode,
    SupervisorReport,
    after_barrier,
    by_override,
    majority_runs,
    rescuers,
    silent_in,
    without_majority,
)
from stoker.ledger.supervisor.blob_counter import BlobCounter
from stoker.ledger.supervisor.etcd_process import MAINTENANCE_S, POLL_S, EtcdProcess, MemberSetting
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.supervisor.member import check_ports, coarsen_timers, etcd_command, url
from stoker.ledger.supervisor.raft_membership import RaftMembership
from stoker.ledger.supervisor.rivals import Rivals
from stoker.ledger.supervisor.wal import commit_whole_log
from stoker.ledger.supervisor.witnesses import Witnesses
from stoker.net.tls import server_context

log = logging.getLogger(__name__)

FREE_BYTES_MIN = 160 << 20
"""etcd allocates two log segments of 64 MB as it starts."""
_COMPLAINT_GAP_S = 5.0
_DISTRUST_S = 10.0
_START_TIMEOUT_S = 10.0
"""The wait for an etcd that does not answer. It doubles with each start that hangs."""
_START_TIMEOUT_MAX_S = 160.0
_EXIT_WAIT_S = 3.0
_TRANSIT_S = 4.0
_STALLED_S = 10.0
"""A majority commits every second. One that has not for this long does not outweigh an operator."""
_OBJECTING_S = 20.0
"""How long a member holds on to its proof while it waits for a rescuer to stop."""


class Supervisor:
    def __init__(
        self,
        ledger: LedgerConfig,
        member: LedgerMember,
        folder: Path,
        tls: TlsConfig | None,
        shards: int,
        expects_frames: bool = False,
    ) -> None:
        self._shards = shards
        self._ledger = ledger
        self._member = member
        self._folder = MemberFolder(folder)
        self._tls = tls
        self._setting = MemberSetting(ledger, member, self._folder, tls, expects_frames)
        self._witnesses = Witnesses(self._setting)
        self._blob_counter = BlobCounter(self._folder)
        self._rivals = Rivals(self._setting)
        self._peer_url = url(member.peer, tls)
        self._fingerprint: object = None
        """Of the disk as it was when the next two were read."""
        self._log: Log | None = None
        self._moved = False
        self._run: EtcdProcess | None = None
        self._waiting = ""
        self._vouching = False
        """It may be about to start on a proof, so no other must count it as stopped."""
        self._proof = ""
        """The digest of the log that its etcd has just left, until it is used or passed on."""
        self._proving = False
        """It is reading the log that its etcd has just left."""
        self._proof_is_told = False
        self._kept = self._no_tokens()
        """Other members' tokens. They go once it may have to admit its disk anew."""
        self._progress: tuple[dict[str, int], float] = {}, math.inf
        """The last index of each running member, and since when those have stood still."""
        self._stop = secrets.token_hex(8)
        self._wrong = False
        """Its data must be copied anew. Its log is good, and may help to form a majority first."""
        self._distrusted_until = self._giving_way_until = 0.0
        self._start_timeout_s = _START_TIMEOUT_S

    async def run(self) -> None:
        """Keep the member in the cluster until cancelled."""
        self._vet_etcd()
        coarsen_timers()
        self._folder.prepare()
        answers = self._report, self._check_soon, self._tokens, self._hand_over
        async with reports.serving(self._member, self._tls, *answers, self._hear_objection):
            running = asyncio.create_task(self._keep_running())
            try:
                await asyncio.shield(running)
            finally:
                await self._interrupt(running)
                await self._pass_proof_on()

    async def _interrupt(self, running: asyncio.Task[None]) -> None:
        """Cancel the task, but not between the spending of one proof and the making of the next."""
        try:
            for _ in range(round(_TRANSIT_S / POLL_S)):
                spent = self._vouching and not self._proof
                if spent or self._proving or (self._run and not self._run.under_way):
                    await asyncio.wait([running], timeout=POLL_S)
        finally:
            running.cancel()
            await asyncio.wait([running])

    async def _keep_running(self) -> None:
        while True:
            await self._outlast_earlier_etcd()
            await asyncio.to_thread(self._folder.clear_leftovers)
            membership = RaftMembership(self._ledger, self._member, self._tls)
            async with contextlib.aclosing(membership):
                served = await self._run_etcd(*await self._admitted(membership), membership)
            await self._read_disk()
            await asyncio.sleep(POLL_S if served else MAINTENANCE_S)

    def _vet_etcd(self) -> Version:
        """An etcd that fails to start costs the member its disk, so rule the program out first."""
        version = etcd_version(find_etcd())
        if last := self._folder.read_stamp().etcd:
            check_upgrade(self._folder.data, last, version)
        return version

    async def _read_disk(self) -> None:
        """Again if it has changed, as when an image is put back while the supervisor waits."""
        while (fingerprint := self._folder.fingerprint()) != self._fingerprint:
            self._fingerprint = None
            self._folder.prepare()
            with contextlib.suppress(FileNotFoundError):
                self._log = await asyncio.to_thread(self._folder.read_log)
                self._moved = bool(self._log and self._log.used) and await asyncio.to_thread(
                    self._folder.moved_from_elsewhere, self._peer_url
                )
                self._fingerprint = fingerprint
            if self._fingerprint is None:
                await asyncio.sleep(POLL_S)

    async def _outlast_earlier_etcd(self) -> None:
        """One that was killed with its supervisor may take a moment to go."""
        for _ in range(round(_EXIT_WAIT_S / POLL_S)):
            with contextlib.suppress(ConfigError):
                return check_ports(self._member)
            await asyncio.sleep(POLL_S)
        check_ports(self._member)

    def _check_soon(self) -> None:
        if self._run:
            self._run.check_soon()

    def _hear_objection(self, name: str) -> None:
        if self._run:
            self._run.hear_objection(name)

    def _hand_over(self, kind: str, accepted: socket.socket) -> None:
        if self._run:
            self._run.servers[kind].hand_over(accepted)

    def _tokens(self) -> dict[str, bytes] | None:
        """Only a member whose log has forgotten nothing is a witness."""
        run = self._run
        if (run.checked or run.proven) if run else (self._proving or self._vouching or self._proof):
            return self._kept
        self._kept = self._no_tokens()  # or one that is being taken back would be here later
        return None

    def _no_tokens(self) -> dict[str, bytes]:
        return {member.name: b"" for member in self._ledger.members}

    def _report(self) -> SupervisorReport | None:
        peers = tuple(member.peer for member in self._ledger.members)
        if run := self._run:
            learner = self._folder.is_learner(run.log)
            starting = not (run.served if learner else run.checked)
            unchecked, steady = not run.checked, run.links.steady
            report = SupervisorReport(
                run.log, True, learner, "", starting, peers, False, unchecked, steady
            )
            return replace(
                report, was_checked=run.was_checked, has_frames=self._folder.frames.exists()
            )
        if self._vouching or self._fingerprint != self._folder.fingerprint():
            return None
        return self._as_stopped(peers)

    def _as_stopped(self, peers: tuple[str, ...] = ()) -> SupervisorReport:
        barred = self._folder.is_learner(self._log) or self._distrusted or self._moved
        giving_way = asyncio.get_running_loop().time() < self._giving_way_until
        delayed = not barred and (giving_way or bool(self._hindrance))
        unfit = barred or delayed
        report = SupervisorReport(self._log, False, unfit, self._waiting, False, peers, delayed)
        return replace(report, unchecked=True, stop=self._stop, paused=bool(self._proof))

    @property
    def _distrusted(self) -> bool:
        return asyncio.get_running_loop().time() < self._distrusted_until

    @property
    def _hindrance(self) -> str:
        """Why etcd could not start just now, through no fault of its data."""
        try:
            if self._tls:
                server_context(self._tls)
        except ConfigError as error:
            return str(error)
        with contextlib.suppress(FileNotFoundError):
            if shutil.disk_usage(self._folder.path).free >= FREE_BYTES_MIN:
                return ""
        return f"{self._folder.path} has under {FREE_BYTES_MIN >> 20} MiB free"

    async def _admitted(self, membership: RaftMembership) -> tuple[Version, list[str]]:
        """Wait until it is safe to start, and return etcd's version and command."""
        clock = asyncio.get_running_loop().time
        complained_at = clock()
        while True:
            await self._read_disk()
            try:
                verdict = await self._decide(membership)
                if isinstance(verdict, StartMode):
                    return await self._prepare(verdict, membership)
            except LedgerUnavailable as error:
                verdict = NotYet(str(error))
            self._waiting, self._vouching = verdict.reason, False
            if clock() - complained_at >= _COMPLAINT_GAP_S:
                log.warning("not starting yet: %s", verdict.reason)
                complained_at = clock()
            await asyncio.sleep(POLL_S)

    async def _decide(self, membership: RaftMembership) -> StartMode | NotYet:
        if self._proof and (carrying_on := await self._carry_on()):
            return carrying_on
        await self._pass_proof_on()
        barrier: Barrier | None = None
        with contextlib.suppress(LedgerUnavailable):
            barrier = await membership.barrier()
            self._folder.drop_override()
        if hindrance := self._hindrance:
            return NotYet(hindrance)
        if barrier is None:
            return await self._decide_without_majority(membership)
        if self._rivals.outlived(self._log, barrier.founding):
            await self._rivals.oppose(self._log, await self._gather())
            return NotYet(
                "another member was started alone while this one was still committing. To give up "
                "what it holds and copy that member, move its data folder away"
            )
        counted = self._folder.read_stamp().members
        if wait := self._miscounted({} if counted else await self._gather()):
            return wait
        # Nobody can rejoin until a replacement is done, and that may need this member's vote.
        lacks_blobs = self._blob_counter.is_behind() and not barrier.unseated
        unfit = self._distrusted or self._wrong or lacks_blobs
        me = SupervisorReport(self._log, unfit=unfit)
        verdict = after_barrier(me, barrier)
        if verdict is not StartMode.RESUME and me.log and not me.unfit:
            verdicts = [after_barrier(me, each) for each in await membership.second_opinions()]
            verdict = StartMode.RESUME if StartMode.RESUME in verdicts else verdict
        if verdict is StartMode.RESUME:
            if not await self._witnesses.spend():
                await self._witnesses.dismiss(self._member.name, barrier.unseated)
        elif verdict in (StartMode.REJOIN, StartMode.TAKE_SEAT):
            # It votes under a new id, so what a token says of the old one stays true.
            with contextlib.suppress(LedgerUnavailable):
                await self._witnesses.dismiss(self._member.name)
        return verdict

    async def _carry_on(self) -> StartMode | NotYet | None:
        """Resume if the majority needs it, and its log is as its etcd left it. It has not reported
        the stop, so to the others this is no more than a pause. None gives the proof up."""
        clock = asyncio.get_running_loop().time
        deadline = clock() + _OBJECTING_S
        while await self._rivals.oppose(self._log, gathered := await self._gather()):
            if clock() > deadline:
                return None
            await asyncio.sleep(POLL_S)
        superseded = rescuers(self._log, gathered) and not self._rivals.was_committing
        if majority_runs(gathered) or superseded or self._folder.override():
            return None
        if hindrance := self._hindrance:
            # Its report could help the others to form a majority only if all of them answered.
            if all(each for name, each in gathered.items() if name != self._member.name):
                return None
            await self._tell_witnesses()
            return NotYet(hindrance)
        whole = self._proof == await asyncio.to_thread(self._folder.digest_log)
        if not whole or self._as_stopped().unfit:
            return None
        if self._proof_is_told and not await self._witnesses.retract():
            return None
        self._proof, self._proof_is_told, self._vouching = "", False, True
        return StartMode.RESUME

    async def _pass_proof_on(self) -> None:
        """Before it reports the stop, since others may then count on its staying out."""
        await self._tell_witnesses()
        self._proof, self._proof_is_told, self._vouching = "", False, False
        self._kept = self._no_tokens()

    async def _tell_witnesses(self) -> None:
        """Once for each stop, so that no earlier token is left with another witness."""
        if self._proof and not self._proof_is_told:
            self._stop = secrets.token_hex(8)
            await self._witnesses.tell(self._proof)
            self._proof_is_told = True

    def _is_stalled(self, gathered: Mapping[str, SupervisorReport | None]) -> bool:
        now = asyncio.get_running_loop().time()
        indexes = {
            name: it.log.index for name, it in gathered.items() if it and it.running and it.log
        }
        if indexes != self._progress[0]:
            self._progress = indexes, now
        return now - self._progress[1] >= _STALLED_S

    async def _decide_without_majority(self, membership: RaftMembership) -> StartMode | NotYet:
        name, strangers = self._member.name, list[LedgerMember]()
        gathered = await self._gather(strangers.append)
        if rescued := ", ".join(rescuers(self._log, gathered)):
            return NotYet(
                f"its disk is from before a start alone, and it copies {rescued} once that runs. "
                "To give up all that was written since, move those data folders away"
            )
        stalled = self._is_stalled(gathered)
        word = self._folder.override() if self._log and self._log.readable else None
        # `force-start --alone` has made sure that the members which a moved disk names are down.
        applies = word is StartMode.ALONE or not self._moved
        if word and applies and (forced := by_override(word, gathered, stalled)):
            if isinstance(forced, StartMode):
                log.warning("starting on an operator's word: confirmed writes may be lost")
                with contextlib.suppress(LedgerUnavailable):
                    await self._witnesses.dismiss(name)
            if forced is StartMode.RESUME:
                self._folder.mark_forced()
            return forced
        if self._moved:
            return NotYet(
                f"its disk served at another address than {self._peer_url}, so it may be a copy of "
                "another cluster's. To copy or move a cluster, back it up and restore it"
            )
        if strangers:
            return NotYet(f"the supervisor at {strangers[0].supervisor} belongs to another cluster")
        if wait := self._miscounted(gathered):
            return wait
        if (verdict := without_majority(name, gathered)) is StartMode.RESUME:
            # A member that has spent its tokens by now shows in the second reports.
            await self._witnesses.dismiss(reports.EVERYONE)
            again = await self._gather()
            if _stops(again) != _stops(gathered):
                return NotYet("another member has just started or stopped")
            return without_majority(name, again)
        # The barrier has failed, so a majority that is said to run cannot commit without it.
        stuck = silent_in(gathered) or majority_runs(gathered)
        fit = (me := gathered[name]) and not me.unfit
        # A member that is away may have the only other copy of the blobs that this one has lost.
        whole = fit and not self._blob_counter.is_behind()
        if stuck and whole and (stop := self._witnesses.at_hand(gathered)):
            self._vouching = True
            return StartMode.RESUME if await self._witnesses.vouch(stop) else verdict
        if fit and verdict is not StartMode.FOUND and await self._has_partner(membership, gathered):
            return StartMode.RESUME
        return verdict

    async def _has_partner(
        self, membership: RaftMembership, gathered: Mapping[str, SupervisorReport | None]
    ) -> bool:
        """Whether it may resume as one of only two voters, as after a rescue or a replacement."""
        for name, report in gathered.items():
            if not report or report.unchecked:
                continue
            barrier = await membership.partners_word(name)
            if barrier and after_barrier(SupervisorReport(self._log), barrier) is StartMode.RESUME:
                await self._witnesses.dismiss(self._member.name, barrier.unseated)
                return True
        return False

    async def _gather(
        self, on_stranger: Callable[[LedgerMember], None] = lambda member: None
    ) -> dict[str, SupervisorReport | None]:
        gathered = await reports.gather(self._ledger, self._tls, on_stranger)
        return gathered | {self._member.name: self._report()}

    def _miscounted(self, gathered: Mapping[str, SupervisorReport | None]) -> NotYet | None:
        """With another number of members in its file, it would count another majority than etcd."""
        counts = {len(each.peers) for each in gathered.values() if each and each.used}
        stamped, count = self._folder.read_stamp().members, len(self._ledger.members)
        if not (other := ({stamped} if stamped else counts) - {0, count}):
            return None
        cause = (
            f"the ledger has {max(other)} members, and this file has {count}. Put the file back. "
            "To change the number, back the ledger up and restore it"
        )
        if stamped:
            raise ConfigError(cause)
        return NotYet(cause)  # It may be the other member's file that is wrong.

    async def _prepare(
        self, start: StartMode, membership: RaftMembership
    ) -> tuple[Version, list[str]]:
        version, peers = self._vet_etcd(), None
        settings = self._ledger, self._member, self._folder.data, self._tls, self._shards
        command = partial(etcd_command, version, *settings)
        check_flags(command())
        if start in (StartMode.REJOIN, StartMode.TAKE_SEAT):
            await membership.check_joinable(version)
            self._folder.mark_learner(self._log)
            peers = await (membership.reseat() if start is StartMode.REJOIN else membership.peers())
            self._log = self._fingerprint = None
            await asyncio.to_thread(self._folder.discard_data)
        elif self._fingerprint != self._folder.fingerprint():
            raise LedgerUnavailable("its disk has just changed")
        self._folder.drop_override()
        if start is StartMode.ALONE:
            self._folder.mark_rescue(len(self._ledger.members))
            await asyncio.to_thread(commit_whole_log, self._folder.data)
            await self._read_disk()
        self._witnesses.reserve_room()
        log.info("starting etcd", extra={"how": start.name.lower()})
        return version, command(peers) + (
            ["--force-new-cluster"] if start is StartMode.ALONE else []
        )

    async def _run_etcd(
        self, version: Version, command: list[str], membership: RaftMembership
    ) -> bool:
        """Returns whether it ever answered."""
        self._run = run = EtcdProcess(self._setting, membership, self._log, self._start_timeout_s)
        run.proven, self._vouching = self._vouching, False
        try:
            code = await run.until_exit(version, command)
        finally:
            self._run = self._fingerprint = None
            self._proving = True
            await self._keep_proof(run)
            self._proving = False
        self._waiting = f"its etcd exited with code {code}"
        log.error("etcd exited", extra={"code": code})
        now = asyncio.get_running_loop().time()
        self._wrong, self._rivals.was_committing = run.wrong, run.committing
        # A start that is only slow must not cost the disk.
        failed = code >= 0 and not (run.was_checked or run.stopped or self._hindrance)
        self._distrusted_until = now + _DISTRUST_S if failed else 0.0
        self._giving_way_until = now + _START_TIMEOUT_S if run.hung else 0.0
        self._start_timeout_s = (
            min(2 * self._start_timeout_s, _START_TIMEOUT_MAX_S) if run.hung else _START_TIMEOUT_S
        )
        return run.served

    async def _keep_proof(self, run: EtcdProcess) -> None:
        """A log forgets nothing if it has caught up since the start, or was `proven` at it."""
        if run.wrong and run.stopped:  # The majority can spare it, so it must copy the ledger.
            return
        if run.overruled:  # With a proof it would carry on.
            return
        if (run.checked or run.proven) and run.digest and run.log:
            with contextlib.suppress(OSError):
                left = await asyncio.to_thread(self._folder.read_log)
                if left and left.member_id == run.log.member_id and left.index >= run.log.index:
                    self._proof, self._vouching = run.digest, True


def _stops(gathered: Mapping[str, SupervisorReport | None]) -> dict[str, str]:
    return {name: report.stop for name, report in gathered.items() if report}
