"""Decides whether a stopped member may start.

Raft assumes that a member remembers what it confirmed. One with an old or empty disk does not, and
cannot tell. Together with a member that merely lags, it can elect a leader that lacks confirmed
writes. So a member starts in one of two ways only:

- The others have committed a *barrier* without it. Every majority then includes a member that holds
  all that was ever confirmed, so whatever this one forgot no longer matters.
- No majority is running, and every member has reported its log. Exactly a majority then runs, with
  the freshest log among them. An election needs all their votes, so that log wins.
"""

from collections.abc import Collection, Mapping
from enum import Enum, auto
from typing import NamedTuple

from msgspec import Struct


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

    @property
    def used(self) -> bool:
        """Term 1 holds only the founding membership; the first leader has term 2."""
        return self.term > 1


class Report(Struct, frozen=True):
    """What a supervisor tells the others."""

    log: Log | None
    running: bool = False
    unfit: bool = False
    """It cannot help to form a majority: it is a learner, or its etcd fails to start."""
    waiting: str = ""
    """Why it has not started, for an operator."""
    starting: bool = False
    """Its etcd runs but has not answered yet, and may still fail. For an operator."""
    peers: tuple[str, ...] = ()
    """The members of its ledger, by peer address. Another cluster's supervisor has others."""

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


class Start(Enum):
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


class Wait(NamedTuple):
    reason: str


def after_barrier(me: Report, barrier: Barrier) -> Start | Wait:
    log, seat = me.log, barrier.seat
    if log is None:
        if seat is None or seat.taken:
            return Start.REJOIN
        # A late founder must not join: two members that join at once wait for each other for ever.
        return Start.TAKE_SEAT if seat.learner else Start.FOUND
    if log.used and _of_several_clusters([log, barrier]):
        return Wait(
            "its disk belongs to another cluster. Move its data folder away to join this one"
        )
    seated = seat is not None and seat.member_id == log.member_id
    intact = seated and log.index >= barrier.recorded_index and not me.unfit
    return Start.RESUME if intact else Start.REJOIN


def without_majority(name: str, reports: Mapping[str, Report | None]) -> Start | Wait:
    """`reports` has every member, this one included; None for those that did not answer."""
    majority = len(reports) // 2 + 1
    known = {member: report for member, report in reports.items() if report}
    running = [member for member, report in known.items() if report.running and not report.unfit]
    if len(running) >= majority:
        return Wait("a majority is running, and must commit without it first")
    if silent := [member for member in reports if member not in known]:
        return Wait(
            f"no majority is running, and {', '.join(silent)} may hold the newest writes. Start "
            "every member. If one is lost for good, see `stoker ledger force-start --help`"
        )
    if not any(report.used for report in known.values()):
        return Start.RESUME if known[name].log else Start.FOUND

    logs = {member: r.log for member, r in known.items() if r.log and not r.unfit}
    stopped = [member for member in logs if member not in running]
    stopped.sort(key=lambda member: (logs[member].term, logs[member].index, member), reverse=True)
    chosen = running + stopped[: majority - len(running)]
    if len(chosen) < majority:
        return Wait(
            f"only {len(chosen)} of {len(reports)} members have a usable disk, so confirmed writes "
            "may be lost. Restore a backup, or see `stoker ledger force-start --help`"
        )
    if _of_several_clusters(logs.values()):
        return Wait("the members' disks belong to different clusters. Move the stray one away")
    committed = max(report.log.commit for report in known.values() if report.log)
    if committed > max((logs[member].index for member in chosen if member in logs), default=0):
        return Wait(
            "a member that cannot vote has seen writes that the others lack. "
            "See `stoker ledger force-start --help`"
        )
    return Start.RESUME if name in chosen else Wait(f"{', '.join(chosen)} start first")


def _of_several_clusters(views: Collection[Log | Barrier]) -> bool:
    foundings = {view.founding for view in views if view.founding}
    return len({view.cluster_id for view in views}) > 1 or len(foundings) > 1
