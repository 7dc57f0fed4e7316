"""Looks after one etcd process, from its start until it exits or has to be stopped."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import NamedTuple

from stoker.config import LedgerConfig, LedgerMember, TlsConfig
from stoker.errors import Unavailable
from stoker.ledger.binary import Version
from stoker.ledger.clocks import clock_put
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.history import mark_term, new_doubt
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import Log, NotYet, SupervisorReport, starters
from stoker.ledger.supervisor.blob_counter import BlobCounter
from stoker.ledger.supervisor.comparison import DataVerdict, examine
from stoker.ledger.supervisor.folder import MemberFolder, OpenLog
from stoker.ledger.supervisor.leadership import Leadership
from stoker.ledger.supervisor.links import Links
from stoker.ledger.supervisor.maintenance import Maintenance
from stoker.ledger.supervisor.member import etcd_environment, file_bytes, url
from stoker.ledger.supervisor.raft_membership import RaftMembership
from stoker.ledger.supervisor.servers import ServerProcess, ServerSpec
from stoker.ledger.supervisor.sockets import Sockets, sockets_of
from stoker.ledger.supervisor.tail import Tail
from stoker.ledger.supervisor.wal_reclaimer import WalReclaimer
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.system.parent_death import dying_with_parent
from stoker.system.shortages import is_shortage, outlast_shortages

log = logging.getLogger(__name__)

POLL_S = 0.1
MAINTENANCE_S = 1.0
_STOP_GRACE_S = 1.5
_CHECK_EVERY_S = 600.0
_OPENING_S = 4.0
_CHECK_GAP_S = 2.0
_ALERT_GAP_S = 30.0
_LATELY_S = 30.0
_COUNT_EVERY_S = 5.0
_SLOWEST_LOAD_BYTES_PER_S = 20e6
_BACKLOG_MAX = 100_000
"""Of entries that it has taken and not applied. A restart would only read them all again."""


def _backlog(status: pb.StatusResponse) -> int:
    """The committed entries that it has yet to apply."""
    return int(status.raft_index - status.raft_applied_index)


class MemberSetting(NamedTuple):
    ledger: LedgerConfig
    member: LedgerMember
    folder: MemberFolder
    tls: TlsConfig | None
    expects_frames: bool = False
    """Otherwise its frame server starts only if it has frames, or once it is asked. One that first
    starts while another member is lost cannot compare frames with it, and so is not `running`."""


class EtcdProcess:
    def __init__(
        self,
        setting: MemberSetting,
        membership: RaftMembership,
        disk: Log | None,
        start_timeout_s: float,
    ) -> None:
        self._ledger, self._member, self._folder, self._tls, expects_frames = setting
        self._membership = membership
        self._leadership = Leadership(self._ledger, self._member.name, self._tls, membership)
        self._start_timeout_s = start_timeout_s
        self._open_log = OpenLog(self._folder.data)
        self._tail = Tail(self._folder.data)
        self._status: pb.StatusResponse | None = None
        self._silent_s = 0.0
        self._stamped = False
        self._unannounced = self._folder.read_stamp().alone
        """It was started alone, and the ledger may not have the mark of that yet. Until then it is
        not checked, so that no client writes to it and no member copies it."""
        self._marked_term = 0
        self._listening = disk is not None
        """Whether it is past the questions that a joining etcd asks of its peers."""
        self._votes = asyncio.Event()
        self._check_wanted = asyncio.Event()
        self._over = asyncio.Event()
        self.log = disk
        spec, frames = partial(ServerSpec, self._ledger, self._member.name), self._folder.frames
        on_demand = not (expects_frames or frames.exists())
        self.servers = {
            "blob": ServerProcess("blob", spec(str(self._folder.blobs), self._tls)),
            "frame": ServerProcess("frame", spec(str(frames), self._tls), on_demand),
        }
        self.links = Links(len(self._ledger.members))
        self.checked = False
        """Its data is known to be right, so clients may use it."""
        self.was_checked = False
        self.overruled = False
        """It was started alone, and a majority has said that it was still committing."""
        self._objectors: set[str] = set()
        self._advanced_at = -math.inf
        self.proven = False
        """It began on a log that was known to have forgotten nothing."""
        self.wrong = False
        """Its data is known to be wrong, or is too far behind to be worth keeping."""
        self.hung = False
        self.under_way = False
        """Its etcd is neither being launched nor being seen off."""
        self.digest = ""
        """Of the log once etcd has exited, if that is known to be as etcd left it."""
        self.stopped = False
        """It did not exit by itself."""

    @property
    def served(self) -> bool:
        return self._status is not None

    @property
    def _leading(self) -> bool:
        return bool((it := self._status) and it.leader == it.header.member_id)

    @property
    def committing(self) -> bool:
        """Whether its log has grown of late, as it does every second while a majority runs."""
        return asyncio.get_running_loop().time() - self._advanced_at < _LATELY_S

    def hear_objection(self, name: str) -> None:
        """See `rivals`. Once a second voter has joined, the rescue stands: an objector may then
        be a former bearer of that voter's name."""
        if not self._folder.read_stamp().alone:
            return
        self._objectors.add(name)
        members = self._ledger.members
        if sum(each.name in self._objectors for each in members) > len(members) // 2:
            self.overruled = True
            self._end("it was started alone, and a majority has gone on without it")

    def check_soon(self) -> None:
        self._check_wanted.set()

    async def until_exit(self, version: Version, command: list[str]) -> int:
        """Returns etcd's exit code. If cancelled, it stops etcd first."""
        etcd = await asyncio.create_subprocess_exec(
            *dying_with_parent(command), env=etcd_environment()
        )
        ledger, data = self._membership.ledger, self._folder.data
        maintenance = Maintenance(self._ledger, ledger, self._membership.own, data)
        jobs: list[Callable[[], Awaitable[None]]] = [
            partial(self._await_exit, etcd),
            partial(self._tend, version, maintenance),
            *(server.run for server in self.servers.values()),
            self._keep_counting_blob_folder,
            self._keep_checking,
            self._keep_abreast,
            self._time_commits,
            partial(self._watch_links, etcd.pid),
            self._watch,
            partial(self._follow_log_once_voting, etcd),
            self._reclaim_wal,
            partial(maintenance.keep_compacting, self._folder.has_frames),
        ]
        tend_sockets = partial(_tend_sockets, etcd.pid)
        if version.series >= (3, 5):
            jobs.append(partial(tend_sockets, Sockets.limit_new, lambda: True))
        if not self._listening:
            jobs.append(partial(tend_sockets, Sockets.hang_up_old, lambda: not self._listening))
        try:
            async with asyncio.TaskGroup() as tasks:
                running = [tasks.create_task(outlast_shortages(job)) for job in jobs]
                self.under_way = True
                await self._over.wait()
                self.under_way = False
                for task in running:
                    task.cancel()
        finally:
            with contextlib.closing(self._open_log), contextlib.closing(self._tail):
                await self._stop_watched(etcd)
                with contextlib.suppress(OSError):
                    if self._open_log.in_place():
                        self.digest = await asyncio.to_thread(self._tail.digest)
        return await etcd.wait()

    async def _follow_log_once_voting(self, etcd: asyncio.subprocess.Process) -> None:
        await self._votes.wait()
        await self._follow_log(etcd, 2 * POLL_S)

    async def _follow_log(self, etcd: asyncio.subprocess.Process, gap_s: float) -> None:
        while etcd.returncode is None:
            with contextlib.suppress(OSError):  # That only costs the proof of its stop.
                self._tail.follow(etcd.pid)
            await asyncio.sleep(gap_s)

    async def _stop_watched(self, etcd: asyncio.subprocess.Process) -> None:
        """It writes on as it stops. One that has only just started gets time to open its log."""
        opened = self.served
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_OPENING_S):
                    while self.proven and not opened and etcd.returncode is None:
                        await asyncio.sleep(POLL_S)
                        opened = await self._listens(_OPENING_S)
        finally:
            following = [self._follow_log(etcd, POLL_S / 20)] if opened else []
            await asyncio.gather(*following, _stop(etcd))

    async def _await_exit(self, etcd: asyncio.subprocess.Process) -> None:
        await etcd.wait()
        self._over.set()

    def _end(self, why: str) -> None:
        log.warning("stopping etcd: %s", why)
        self.stopped = True
        self._over.set()

    async def _tend(self, version: Version, maintenance: Maintenance) -> None:
        membership, clock = self._membership, asyncio.get_running_loop().time
        last_asked_at = -math.inf
        while True:
            asked_at = clock()
            # etcd answers only once it has committed its own arrival.
            if (status := await membership.own.status()) is None:
                await asyncio.sleep(POLL_S)
                continue
            if not self._status:
                self._advanced_at = asked_at
            elif status.raft_index > self._status.raft_index:
                self._advanced_at = last_asked_at  # The member may have been frozen since.
            last_asked_at = asked_at
            self._status, self._silent_s, self._listening = status, 0.0, True
            header, term, index = status.header, status.raft_term, status.raft_applied_index
            labelled = await self._label(version, status)
            ids, stamp = (header.cluster_id, header.member_id), self._folder.read_stamp()
            self.log = Log(*ids, term, index, index, stamp.founding, term, live=True)
            if not labelled:
                await asyncio.sleep(POLL_S)
                continue
            if not (status.is_learner or self._unannounced):
                self._votes.set()
            try:
                if status.is_learner:
                    await membership.promote(header.member_id)
                    self._folder.learner_mark.unlink(missing_ok=True)
                    log.info("caught up, and promoted to vote")
                    continue
                self._folder.learner_mark.unlink(missing_ok=True)
                if self._folder.override():
                    await membership.own.commit_nothing()
                    self._folder.drop_override()
                if await self._must_drop_backlog(status):
                    self.wrong = True
                    return self._end("it is too far behind, and copies the ledger instead")
                await maintenance.step(status)
                await membership.record(index, clock_put(self._member.name, time.time()))
            except Unavailable as error:
                log.debug("maintenance failed", extra={"cause": str(error)})
            position = self._ledger.members.index(self._member)
            if await maintenance.needs_restart(position, self.checked and self._tail.is_followed):
                return self._end("the ledger is full, and needs a restart with room to delete")
            await asyncio.sleep(MAINTENANCE_S)

    async def _must_drop_backlog(self, status: pb.StatusResponse) -> bool:
        """Only beside frames, since a copy of the log's keys would drag its source down too.

        Two that stopped together would stop the cell. So a member gives way to any before it in
        the configuration that is half as far behind, and that one cannot get there meanwhile."""
        if _backlog(status) <= _BACKLOG_MAX or not self._folder.has_frames():
            return False
        statuses = await self._membership.ledger.statuses()
        earlier = statuses[: self._ledger.members.index(self._member)]
        if not all(each and _backlog(each) < _BACKLOG_MAX / 2 for each in earlier):
            return False
        try:
            return await self._could_rejoin()
        except LedgerUnavailable:
            return False

    async def _label(self, version: Version, status: pb.StatusResponse) -> bool:
        """Stamp the disk and mark the term, which comes before voting or serving. Returns whether
        to go on, as it must with a full disk or a full ledger, which only put this off."""
        try:
            with contextlib.suppress(OSError):
                await self._stamp(version, status)
            if status.raft_term > self._marked_term and not status.is_learner:
                await mark_term(self._membership.ledger, status.raft_term)
                self._marked_term = status.raft_term
            if self._folder.forced_mark.exists():
                await self._membership.ledger.txn([], [new_doubt()])
                self._folder.forced_mark.unlink(missing_ok=True)
        except LedgerUnavailable as error:
            return error.full
        return True

    async def _stamp(self, version: Version, status: pb.StatusResponse) -> None:
        folder, count = self._folder, len(self._ledger.members)
        if self._stamped or not self._open_log.in_place():
            return
        voters = 0 if status.is_learner else await self._membership.claim_address()
        stamp = folder.amend_stamp(etcd=version, peer_url=url(self._member.peer, self._tls))
        if stamp.alone and voters < count:
            founding = await self._membership.announce_rescue(stamp.founding)
            folder.amend_stamp(founding=founding, alone=voters == 1)
        elif stamp.alone or not stamp.founding:
            folder.amend_stamp(founding=await self._membership.founding(), alone=False)
        self._unannounced = False
        if voters == count:
            folder.amend_stamp(members=count)
            self._stamped = True

    async def _keep_counting_blob_folder(self) -> None:
        """A folder that is behind stays so until its blobs have been copied."""
        counter = BlobCounter(self._folder)
        hurry = partial(self._membership.ledger.blobs.hurry, self._member.name)
        await self._votes.wait()
        while True:
            with contextlib.suppress(OSError, Unavailable):
                if behind := counter.is_behind():
                    before = await hurry()
                    await asyncio.sleep(_CHECK_GAP_S)
                    after = await hurry()
                    behind = after.rounds <= before.rounds or not after.caught_up
                if not behind:
                    await asyncio.to_thread(counter.advance)
                elif await asyncio.to_thread(counter.is_writable) and await self._could_rejoin():
                    return self._end("it has lost blobs, and must copy them before it votes again")
            await asyncio.sleep(_COUNT_EVERY_S)

    async def _could_rejoin(self) -> bool:
        """Whether every member has a seat and a vote, and the others can do without this one's."""
        if not self.log or not await self._membership.is_complete():
            return False
        await self._membership.check_spare(self.log.member_id)
        return True

    async def _keep_checking(self) -> None:
        """At the start, when anyone sees damage, and now and then while the member follows."""
        async with self._own_connections() as ledger:
            while True:
                await self._check_due()
                try:
                    await self._check(ledger)
                except LedgerUnavailable as error:
                    log.debug("cannot check the data yet", extra={"cause": str(error)})
                    self.check_soon()
                    await asyncio.sleep(_CHECK_GAP_S if self.checked or self.wrong else POLL_S)
                else:
                    await asyncio.sleep(_CHECK_GAP_S)

    async def _keep_abreast(self) -> None:
        """A damaged guard fails on one member alone, which then skips writes that the others make.
        It shows in a revision that is too low after a commit."""
        async with self._own_connections() as ledger:
            own = ledger.channels[position := self._ledger.members.index(self._member)]
            while len(ledger.channels) > 1:
                await asyncio.sleep(MAINTENANCE_S)
                if not self.checked:
                    continue
                statuses = await ledger.statuses()
                newest = max((each.header.revision for each in statuses if each), default=0)
                if (mine := statuses[position]) and mine.header.revision == newest:
                    continue
                with contextlib.suppress(LedgerUnavailable):
                    if (await own.commit_nothing()).revision < newest:
                        await reports.ask_to_check(self._ledger, self._tls)
                        await asyncio.sleep(_ALERT_GAP_S)

    async def _time_commits(self) -> None:
        """Apart from the maintenance, whose commits time out when the leader is slow."""
        clock = asyncio.get_running_loop().time
        async with self._own_connections() as ledger:
            own = ledger.channels[self._ledger.members.index(self._member)]
            while len(ledger.channels) > 1:
                await asyncio.sleep(MAINTENANCE_S)
                leading, began, commit_s = self._leading, clock(), math.inf
                with contextlib.suppress(LedgerUnavailable):  # One far behind refuses at once.
                    if leading:
                        await own.commit_nothing()
                    commit_s = clock() - began
                with contextlib.suppress(LedgerUnavailable):
                    await self._leadership.step(leading, commit_s)

    async def _watch_links(self, pid: int) -> None:
        """Its metrics cost an idle etcd more than all its other calls. No link has broken while it
        has the same sockets, so they are read only from then until the links are steady."""
        clock, sockets, metrics = asyncio.get_running_loop().time, set[str](), None
        await self._votes.wait()
        while len(self._ledger.members) > 1:
            before, sockets = sockets, sockets_of(pid)
            unbroken = bool(before) and before <= sockets and self._silent_s <= MAINTENANCE_S
            if not (unbroken and self.links.steady):
                try:
                    metrics = await reports.fetch(self._member.client, "/metrics", self._tls)
                except reports.NO_ANSWER:
                    metrics = None
            self.links.note(metrics)
            due = clock() + MAINTENANCE_S
            with contextlib.suppress(LedgerUnavailable):
                if self.links.flaky and self._leading:
                    await self._leadership.leave_flaky_link()
            await asyncio.sleep(due - clock())

    @contextlib.asynccontextmanager
    async def _own_connections(self) -> AsyncIterator[EtcdLedger]:
        """A call's timeout may close its connection, and so end another job's long call."""
        ledger = EtcdLedger(self._ledger, self._tls, unchecked=True)
        try:
            yield ledger
        finally:
            for channel in ledger.channels:
                await channel.close()

    async def _check_due(self) -> None:
        await self._votes.wait()
        while self.checked and not self._check_wanted.is_set():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._check_wanted.wait(), _CHECK_EVERY_S)
            if (status := self._status) and status.leader != status.header.member_id:
                break
        self._check_wanted.clear()

    async def _check(self, ledger: EtcdLedger) -> None:
        if not self.wrong:
            own = ledger.channels[self._ledger.members.index(self._member)]
            verdict, differ = await examine(ledger, own)
            if differ and not self.checked:
                await reports.ask_to_check(self._ledger, self._tls)
            self.wrong = verdict is DataVerdict.WRONG
            if verdict is not DataVerdict.DISPUTED:
                self.checked = not self.wrong
            elif self.checked:
                self.checked = await self._disputed_only_by_newcomers()
            self.was_checked |= self.checked
            if self.checked:
                return
        why = "its data differs from the other members'"
        log.error("%s, so it serves no client", why)
        others = [each.name for each in self._ledger.members if each != self._member]
        if self.wrong or not self.was_checked:  # Equals would pass the lead back and forth.
            await self._leadership.hand_over(others, why)
        if self.wrong and self.log:  # Its log is whole, so it votes for as long as it is needed.
            await self._membership.check_spare(self.log.member_id)
            self._end(why)

    async def _disputed_only_by_newcomers(self) -> bool:
        """A member that has been right since its start outweighs one that has never passed a check.
        If a majority has passed one, some of them now differ, and any may be the damaged one."""
        gathered = await reports.gather(self._ledger, self._tls)
        passed = [each.was_checked for each in gathered.values() if each and each.running]
        if sum(passed) > len(gathered) // 2:
            return False
        if all(passed):
            raise LedgerUnavailable("the supervisor of the member that differs does not answer")
        return True

    async def _watch(self) -> None:
        """Time is counted in steps, so that a pause of this process is not held against etcd."""
        size = file_bytes(self._folder.data)
        limit_s = self._start_timeout_s + size / _SLOWEST_LOAD_BYTES_PER_S
        # Members that wait for each other must not all give way at once.
        turn_s = limit_s * (2 + self._ledger.members.index(self._member) / 2)
        while self._open_log.in_place():
            await asyncio.sleep(MAINTENANCE_S)
            self._silent_s += MAINTENANCE_S
            if self._listening and self._silent_s < limit_s:
                continue
            listens = await self._listens(POLL_S * 3 if self._silent_s < limit_s else limit_s / 4)
            self._listening |= listens
            if self._silent_s < (turn_s if listens else limit_s):
                continue
            if not (listens or self.served) or await self._in_the_way():
                self.hung = True
                return self._end(f"it has not answered for {self._silent_s:.0f} s")
        return self._end("its log has been replaced")

    async def _listens(self, timeout_s: float) -> bool:
        return await reports.etcd_listens(self._member.peer, self._tls, timeout_s)

    async def _in_the_way(self) -> bool:
        """Whether a waiting member could start in this one's place."""
        gathered = await reports.gather(self._ledger, self._tls)
        gathered[self._member.name] = SupervisorReport(self.log, unfit=True, delayed=True)
        return not isinstance(starters(gathered), NotYet)

    async def _reclaim_wal(self) -> None:
        with contextlib.closing(WalReclaimer(self._folder.data)) as wal_reclaimer:
            while True:
                wal_reclaimer.step()
                await asyncio.sleep(MAINTENANCE_S)


async def _tend_sockets(
    pid: int, visit: Callable[[Sockets], None], wanted: Callable[[], bool]
) -> None:
    try:
        with contextlib.closing(Sockets(pid)) as sockets:
            await asyncio.sleep(MAINTENANCE_S)
            while wanted():
                visit(sockets)
                await asyncio.sleep(MAINTENANCE_S)
    except OSError as error:
        if is_shortage(error):
            raise
        if not isinstance(error, FileNotFoundError | ProcessLookupError):  # etcd has exited.
            log.warning(
                "this etcd will be slow to give up on a silent peer, and cannot restart while the "
                "majority needs it: %s",
                error.strerror,
            )


async def _stop(etcd: asyncio.subprocess.Process) -> None:
    """On SIGTERM a leader hands over, which cannot finish if the others are stopping too."""
    with contextlib.suppress(ProcessLookupError):
        etcd.terminate()
        try:
            await asyncio.wait_for(etcd.wait(), _STOP_GRACE_S)
        except TimeoutError:
            etcd.kill()
            await etcd.wait()
