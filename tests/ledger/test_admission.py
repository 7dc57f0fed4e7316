from functools import partial
from itertools import combinations

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from stoker.ledger.endpoint_selector import EndpointSelector
from stoker.ledger.supervisor.admission import (
    UNREADABLE,
    Barrier,
    Log,
    NotYet,
    Seat,
    StartMode,
    SupervisorReport,
    after_barrier,
    by_override,
    without_majority,
)
from stoker.ledger.supervisor.maintenance import Padding, compaction_due

CLUSTER, ME = 7, 1


def log(index, term=2, cluster=CLUSTER, member=ME, commit=0):
    return Log(cluster, member, term, index, commit)


def starters(**reports):
    stopped = (name for name, report in reports.items() if report and not report.running)
    return {name for name in stopped if isinstance(without_majority(name, reports), StartMode)}


@pytest.mark.parametrize(
    ("me", "seat", "start"),
    [
        (SupervisorReport(log(50)), Seat(ME, False, taken=True), StartMode.RESUME),
        (SupervisorReport(log(49)), Seat(ME, False, taken=True), StartMode.REJOIN),
        (SupervisorReport(log(50), unfit=True), Seat(ME, False, taken=True), StartMode.REJOIN),
        (SupervisorReport(log(50)), Seat(ME + 1, False, taken=True), StartMode.REJOIN),
        (SupervisorReport(log(50)), None, StartMode.REJOIN),
        (SupervisorReport(None), Seat(ME, False, taken=True), StartMode.REJOIN),
        (SupervisorReport(None), Seat(ME, learner=True, taken=False), StartMode.TAKE_SEAT),
        (SupervisorReport(None), Seat(ME, learner=False, taken=False), StartMode.FOUND),
    ],
)
def test_after_a_barrier_only_an_intact_disk_is_used(me, seat, start):
    assert after_barrier(me, Barrier(CLUSTER, seat, recorded_index=50)) is start


def test_another_clusters_disk_is_never_discarded_or_mixed_in():
    stray = SupervisorReport(log(99, cluster=8))
    assert isinstance(after_barrier(stray, Barrier(CLUSTER, None, 0)), NotYet)
    assert not starters(a=stray, b=SupervisorReport(log(5)), c=SupervisorReport(log(5)))


def test_a_new_cluster_needs_every_member_to_be_new():
    new = SupervisorReport(None)
    assert starters(a=new, b=new, c=SupervisorReport(log(3, term=1))) == {"a", "b", "c"}
    assert not starters(a=new, b=new, c=None)
    assert not starters(a=new, b=new, c=SupervisorReport(log(9)))


def test_a_higher_term_beats_a_longer_log():
    assert starters(
        a=SupervisorReport(log(99)), b=SupervisorReport(log(9, 3)), c=SupervisorReport(log(8, 3))
    ) == {"b", "c"}


def test_a_member_that_cannot_vote_may_still_veto():
    voters = {"a": SupervisorReport(log(10)), "b": SupervisorReport(log(9))}
    assert starters(**voters, c=SupervisorReport(log(12, commit=10), unfit=True)) == {"a", "b"}
    assert not starters(**voters, c=SupervisorReport(log(12, commit=11), unfit=True))


def test_a_deposed_leaders_long_tail_does_not_stand_in_for_a_later_terms_commits():
    learner = SupervisorReport(replace(log(12, term=3, commit=11), commit_term=3), unfit=True)
    assert not starters(a=SupervisorReport(log(99)), b=SupervisorReport(log(9)), c=learner)
    assert starters(a=SupervisorReport(log(11, term=3)), b=SupervisorReport(log(9)), c=learner) == {
        "a",
        "b",
    }


def test_a_member_that_is_only_short_of_space_is_waited_for_if_its_log_is_the_newest():
    full = SupervisorReport(log(11, commit=10), unfit=True, delayed=True)
    assert not starters(a=SupervisorReport(log(10)), b=SupervisorReport(log(4)), c=full)
    assert starters(a=SupervisorReport(log(11)), b=SupervisorReport(log(4)), c=full) == {"a", "b"}


def stamped(index, founding):
    return SupervisorReport(replace(log(index), founding=founding))


def test_an_unstamped_disk_is_not_taken_for_one_of_a_stamped_ledger():
    assert starters(a=stamped(99, ""), b=stamped(5, "new"), c=stamped(5, "new")) == {"b", "c"}
    assert not starters(a=stamped(99, ""), b=stamped(5, "new"), c=SupervisorReport(None))
    barrier = Barrier(CLUSTER, Seat(ME, False, taken=True), 5, "new")
    assert after_barrier(stamped(99, ""), barrier) is StartMode.REJOIN


def test_the_first_disk_to_be_stamped_counts_beside_the_others():
    assert starters(a=stamped(9, "new"), b=stamped(5, ""), c=stamped(4, "")) == {"a", "b"}


def test_an_unreadable_log_is_neither_used_nor_taken_for_an_empty_disk():
    assert starters(
        a=SupervisorReport(UNREADABLE), b=SupervisorReport(log(5)), c=SupervisorReport(log(5))
    ) == {"b", "c"}
    assert not starters(
        a=SupervisorReport(UNREADABLE), b=SupervisorReport(None), c=SupervisorReport(None)
    )


def test_an_operators_word_counts_only_where_the_ledger_cannot_do_without():
    stopped, running = SupervisorReport(log(5)), SupervisorReport(log(5), running=True)
    assert by_override(StartMode.ALONE, {"a": stopped, "b": None, "c": None}) is StartMode.ALONE
    assert (
        by_override(StartMode.RESUME, {"a": stopped, "b": running, "c": None}) is StartMode.RESUME
    )
    assert isinstance(by_override(StartMode.ALONE, {"a": stopped, "b": running, "c": None}), NotYet)
    for others in (stopped, running):
        assert by_override(StartMode.ALONE, {"a": stopped, "b": others, "c": others}) is None


@given(st.data(), st.sampled_from([3, 5]))
def test_members_short_of_space_cost_time_and_never_an_entry(data, count):
    names, majority = list("abcde"[:count]), count // 2 + 1
    some = partial(st.sets, st.sampled_from(names))
    holders = data.draw(some(min_size=majority)) - data.draw(some(max_size=majority - 1))
    full, reports = data.draw(some()), {}
    for name in names:
        index = data.draw(st.integers(10, 12) if name in holders else st.integers(1, 9))
        reports[name] = SupervisorReport(log(index), unfit=name in full, delayed=name in full)
    assert max((reports[name].log.index for name in starters(**reports)), default=10) >= 10


@given(st.data(), st.sampled_from([3, 5]))
def test_no_election_can_lose_a_confirmed_entry(data, count):
    """Entry 10 was on a majority. Then a minority of disks was wiped or rolled back."""
    names, majority = list("abcde"[:count]), count // 2 + 1

    def some(**size):
        return data.draw(st.sets(st.sampled_from(names), **size))

    holders = some(min_size=majority)
    damaged, running = some(max_size=majority - 1), some(max_size=majority - 1)
    reports = {}
    for name in names:
        holds = name in holders and name not in damaged
        index = data.draw(st.integers(10, 12) if holds else st.integers(1, 9))
        wiped = name in damaged and data.draw(st.booleans())
        reports[name] = (
            SupervisorReport(None)
            if wiped
            else SupervisorReport(log(index), running=name in running)
        )

    voting = starters(**reports) | {name for name in names if reports[name].running}
    assert len(voting) >= majority
    for voters in combinations(voting, majority):
        assert max(reports[name].log.index for name in voters) >= 10


@pytest.mark.parametrize(("entry_bytes", "padded"), [(50_000, False), (900_000, True)])
def test_only_a_log_of_large_entries_is_padded(entry_bytes, padded):
    padding, padded_in_all, commits = Padding(), 0, 0
    for commits in range(0, 30_000, 50):
        segments = commits * entry_bytes // 64_000_000
        padded_in_all += padding.owed(commits + padded_in_all, segments)
    assert bool(padded_in_all) == padded
    assert 45_000 < commits * entry_bytes / (commits + padded_in_all) < 65_000


def test_steering_moves_on_once_and_learns_patience():
    endpoint_selector = EndpointSelector(3)
    short = endpoint_selector.deadline_s(0)
    assert endpoint_selector.deadline_s(1_000_000) > short
    for member in (0, 0, 0, 1):
        endpoint_selector.failed(member, timed_out=True)
    assert (endpoint_selector.member, endpoint_selector.deadline_s(0)) == (2, short)
    for member in (2, 1, 2):  # A long election: neither the lost leader again, nor a longer wait.
        assert (endpoint_selector.member, endpoint_selector.deadline_s(0)) == (member, short)
        endpoint_selector.failed(member, timed_out=True)
    assert endpoint_selector.member == 0
    for _ in range(30):
        endpoint_selector.failed(endpoint_selector.member, timed_out=True)
    assert 10 * short < endpoint_selector.deadline_s(0) <= 4
    for _ in range(100):
        endpoint_selector.answered(0.005)
    assert endpoint_selector.deadline_s(0) == short


def test_a_slow_leader_gets_more_time_at_once_and_a_silent_member_none():
    short = (selector := EndpointSelector(3)).deadline_s(0)
    selector.surveyed([1], leads_still=True)
    assert selector.deadline_s(0) == short
    selector.failed(0, timed_out=True)
    assert selector.member == 2
    selector.surveyed([1], leads_still=False)
    assert selector.deadline_s(0) == short
    selector.surveyed([1], leads_still=True)
    assert selector.deadline_s(0) == 2 * short


def test_a_ledger_is_compacted_once_it_has_grown_in_proportion():
    assert not compaction_due(20, 5000, 1000)
    assert compaction_due(30, 1200, 1000)
    assert not compaction_due(200, 1100, 1000)
    assert compaction_due(300, 1000, 1000)
