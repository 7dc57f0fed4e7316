"""Decides whether a stopped member may start.

Raft assumes that a member remembers what it confirmed. One with an old or empty disk does not, and
cannot tell. Together with a member that merely lags, it can elect a leader that lacks confirmed
writes. So a member starts in one of five ways only:

- The others have committed a *barrier* without it. Every majority then includes a member that holds
  all that was ever confirmed, so whatever this one forgot no longer matters.
- No majority is running, and every member has reported its log. Exactly a majority then runs, with
  the freshest log among them. An election needs all their votes, so that log wins.
- Running members vouch that its disk is the one that it stopped on. See `witnesses`.
- Its etcd has just exited, its log is whole, and its supervisor has told nobody of the stop.
  While a full disk keeps it from starting, it says only that it is `paused`.
- The ledger has two voters, and the other has run throughout. Every write needed that one, so its
  word is as good as a barrier.

A member that is forced to start alone begins another history, whose terms and indexes say nothing
of the old one's. So it adds a mark to its `founding`, and disks without the mark never count again.
"""

from collections.abc import Collection, Mapping
from enum import Enum, auto
from typing import NamedTuple

from msgspec import Struct

RESCUE = "+"
"""In a `founding`, it comes before the mark of each start alone."""


class Log(Struct, frozen=True):
    """Whose log it is, its last entry, and the last entry that it knows to be committed."""

    cluster_id: int
    member_id: int
    term: int
    index: int
    commit: int
    founding: str = ""
    """Tells apart ledgers founded at the same addresses, to which etcd gives the same ids. Empty
    until the member has learnt it."""
    commit_term: int = 0
    """The term of the committed entry, if it is known."""
    live: bool = False
    """It is a running etcd's account, which ends at the last entry that was applied."""
    promoted: bool = False
    """Its end shows that the member was given a vote."""
    alone: bool = False
    """It was started alone, and has not seen a second voter since."""

    @property
    def readable(self) -> bool:
        return self != UNREADABLE

    def holds(self, term: int, index: int) -> bool:
        """Whether it has all that was confirmed of a log that ends at this entry."""
        return self.commit >= index or (not self.live and (self.term, self.index) >= (term, index))

    @property
    def used(self) -> bool:
        """Term 1 holds only the founding membership; the first leader has term 2."""
        return self.term > 1


UNREADABLE = Log(0, 0, 2, 0, 0)
"""A log whose head is damaged. Unlike an empty disk, it is a reason not to found a new ledger."""


class SupervisorReport(Struct, frozen=True):
    """What a supervisor tells the others."""

    log: Log | None
    running: bool = False
    unfit: bool = False
    """It cannot help to form a majority: it is a learner, or its etcd fails to start."""
    waiting: str = ""
    """Why it has not started, for an operator."""
    starting: bool = False
    """Its etcd runs but does not serve clients yet, and may still fail. For an operator."""
    peers: tuple[str, ...] = ()
    """The members of its ledger, by peer address. Another cluster's supervisor has others."""
    delayed: bool = False
    """It is unfit only for now, by a full disk or a start that hung. Its log is a voter's."""
    unchecked: bool = False
    """Its data has not been found equal to a majority's since its etcd started."""
    steady: bool = False
    """Its connections to a majority have held of late."""
    stop: str = ""
    """Names a member's stop. It changes whenever the member may have left a new token."""
    was_checked: bool = False
    """Its data has been found equal to a majority's since its etcd started, if not lately."""
    paused: bool = False
    """Its etcd has exited, and will carry on without asking once it can. So it counts as silent."""
    has_frames: bool = False
    """It has been sent frames, so every member's frame server must be asked how it stands."""

    @property
    def used(self) -> bool:
        return self.log is not None and self.log.used


class Seat(NamedTuple):
    """A place in the running cluster's membership."""

    member_id: int
    learner: bool
    taken: bool
    """Some process has served in it."""


class Barrier(NamedTuple):
    """What the cluster knew of a member just after it committed without it."""

    cluster_id: int
    seat: Seat | None
    recorded_index: int
    founding: str = ""
    unseated: frozenset[str] = frozenset()
    """The members of the file that the cluster does not have."""


class StartMode(Enum):
    FOUND = auto()
    """As one of a new cluster's first members."""
    RESUME = auto()
    """On its disk."""
    TAKE_SEAT = auto()
    """With no disk, in a learner's seat that was never used."""
    REJOIN = auto()
    """With no disk, as a new learner."""
    ALONE = auto()
    """On its disk, as the only member. Only an operator asks for this."""


class NotYet(NamedTuple):
    reason: str


def after_barrier(me: SupervisorReport, barrier: Barrier) -> StartMode | NotYet:
    log, seat = me.log, barrier.seat
    if log is None:
        if seat is None or seat.taken:
            return StartMode.REJOIN
        # A late founder must not join: two members that join at once wait for each other for ever.
        return StartMode.TAKE_SEAT if seat.learner else StartMode.FOUND
    if not log.readable:
        return StartMode.REJOIN
    if log.cluster_id == barrier.cluster_id and supersedes(barrier.founding, log.founding):
        return StartMode.REJOIN
    if log.used and _of_several_clusters([log, barrier]):
        return NotYet(
            "its disk belongs to another cluster. Move its data folder away to join this one"
        )
    seated = seat is not None and seat.member_id == log.member_id
    # An unstamped disk may be from an earlier ledger at these addresses.
    known = log.founding == barrier.founding or not log.used
    intact = seated and known and log.index >= barrier.recorded_index and not me.unfit
    return StartMode.RESUME if intact else StartMode.REJOIN


def without_majority(
    name: str, reports: Mapping[str, SupervisorReport | None]
) -> StartMode | NotYet:
    """`reports` has every member, this one included; None for those that did not answer."""
    chosen = starters(reports)
    if isinstance(chosen, NotYet):
        return chosen
    if name not in chosen:
        return NotYet(f"{', '.join(chosen)} start first")
    me = reports[name]
    return StartMode.RESUME if me and me.log else StartMode.FOUND


def by_override(
    word: StartMode, reports: Mapping[str, SupervisorReport | None], stalled: bool = False
) -> StartMode | NotYet | None:
    """What comes of an operator's word. None if the ledger can do without it. `stalled` says that
    the members which run have long committed nothing."""
    running = _voting(reports)
    if (majority_runs(reports) and not stalled) or not isinstance(starters(reports), NotYet):
        return None
    if word is StartMode.ALONE and running:
        return NotYet(f"it cannot start alone beside {', '.join(running)}. Stop the others first")
    return word


def supersedes(founding: str, earlier: str) -> bool:
    """Whether it names a history that was started alone from the earlier one."""
    return bool(earlier) and founding.startswith(earlier + RESCUE)


def rescuers(log: Log | None, reports: Mapping[str, SupervisorReport | None]) -> list[str]:
    """The members whose disks have left this one's history behind."""
    return [
        member
        for member, each in reports.items()
        if log and each and each.log and supersedes(each.log.founding, log.founding)
    ]


def silent_in(reports: Mapping[str, SupervisorReport | None]) -> list[str]:
    """The members that may be voting, or may begin to at any moment, for all that is known."""
    return [member for member, each in reports.items() if each is None or each.paused]


def majority_runs(reports: Mapping[str, SupervisorReport | None]) -> bool:
    return len(_voting(reports)) > len(reports) // 2


def starters(reports: Mapping[str, SupervisorReport | None]) -> list[str] | NotYet:
    """The members that are to run so that a majority forms, if it is safe for any to start."""
    majority, running = len(reports) // 2 + 1, _voting(reports)
    known = {member: report for member, report in reports.items() if report}
    if majority_runs(reports):
        return NotYet("a majority is running, and must commit without it first")
    if silent := silent_in(reports):
        return NotYet(
            f"no majority is running, and {', '.join(silent)} may hold the newest writes. Start "
            "every member. If one is lost for good, see `stoker ledger force-start --help`"
        )
    if not any(report.used for report in known.values()):
        return list(known)

    logs = _attributable(known, majority)
    superseded = {member for member, log in logs.items() if rescuers(log, known)}
    logs = {member: log for member, log in logs.items() if member not in superseded}
    running = [member for member in running if member not in superseded]
    fit = {member: log for member, log in logs.items() if not known[member].unfit}
    stopped = [member for member in fit if member not in running]
    stopped.sort(key=lambda member: (fit[member].term, fit[member].index, member), reverse=True)
    chosen = running + stopped[: majority - len(running)]
    if len(chosen) < majority and superseded:
        return NotYet(
            f"the disks of {', '.join(sorted(superseded))} are from before a start alone, which "
            f"leaves no majority. Run `stoker ledger force-start --alone` for the newest of "
            f"{', '.join(logs)}"
        )
    if len(chosen) < majority:
        return NotYet(
            f"only {len(chosen)} of {len(reports)} members have a usable disk, so confirmed writes "
            "may be lost. Restore a backup, or see `stoker ledger force-start --help`"
        )
    voters = {member: log for member, log in logs.items() if member in fit or known[member].delayed}
    if _of_several_clusters(voters.values()):
        owners = (f"{member} to {_ledger_of(log)}" for member, log in voters.items())
        return NotYet(
            f"the members' disks belong to different clusters: {', '.join(owners)}. "
            "Move the stray one away"
        )
    ours = [fit[member] for member in chosen if member in fit]
    for member, log in logs.items():
        if log.alone and member in chosen and any(each.commit > log.index for each in ours):
            # It would elect itself, whatever the others hold.
            return NotYet(
                f"the disk of {member} is from when it ran alone, and lacks later writes. "
                "See `stoker ledger force-start --help`"
            )
        if member in voters and member not in fit:
            # Its last entries may be confirmed ones, whose other copies were on an old disk.
            if not any(each.holds(log.term, log.index) for each in ours):
                return NotYet(f"{member} has the newest log, and cannot start yet")
        elif not any(e.holds(log.commit_term, log.commit) and e.index >= log.commit for e in ours):
            return NotYet(
                f"{member} cannot vote, and has seen writes that the others lack. "
                "See `stoker ledger force-start --help`"
            )
    return chosen


def _voting(reports: Mapping[str, SupervisorReport | None]) -> list[str]:
    return [member for member, each in reports.items() if each and each.running and not each.unfit]


def _attributable(reports: Mapping[str, SupervisorReport], majority: int) -> dict[str, Log]:
    """The logs that say which ledger they are of. Where most do not, the ledger has only just been
    founded, or has never run under a release that stamps its disks."""
    logs = {member: each.log for member, each in reports.items() if each.log and each.log.readable}
    blank = [member for member, log in logs.items() if not log.founding]
    rescued = any(RESCUE in log.founding for log in logs.values())
    if not rescued and (len(blank) >= majority or len(blank) == len(logs)):
        return logs
    return {
        member: log
        for member, log in logs.items()
        if log.founding or not log.used or reports[member].running
    }


def _ledger_of(log: Log) -> str:
    return f"{RESCUE.join(part[:8] for part in log.founding.split(RESCUE))}-{log.cluster_id:x}"


def _of_several_clusters(views: Collection[Log | Barrier]) -> bool:
    foundings = {view.founding for view in views if view.founding}
    return len({view.cluster_id for view in views}) > 1 or len(foundings) > 1
