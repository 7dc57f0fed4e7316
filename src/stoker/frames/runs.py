"""Sets of frame numbers, as sorted runs from a first to a last. No two runs touch."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator

Run = tuple[int, int]
Runs = list[Run]

ENDLESS = 1 << 62
"""The last number of a run that has no end."""


def union(runs: Iterable[Run]) -> Runs:
    joined: Runs = []
    for first, last in sorted(run for run in runs if run[0] <= run[1]):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = joined[-1][0], max(last, joined[-1][1])
        else:
            joined.append((first, last))
    return joined


def of_numbers(numbers: Iterable[int]) -> Runs:
    return union((number, number) for number in numbers)


def intersection(ones: Runs, others: Runs) -> Runs:
    common: Runs = []
    one = other = 0
    while one < len(ones) and other < len(others):
        (first, last), (other_first, other_last) = ones[one], others[other]
        if (start := max(first, other_first)) <= (end := min(last, other_last)):
            common.append((start, end))
        one, other = one + (last <= other_last), other + (other_last <= last)
    return common


def without(runs: Runs, others: Runs) -> Runs:
    starts = [0, *(last + 1 for _, last in others)]
    ends = [*(first - 1 for first, _ in others), ENDLESS]
    return intersection(runs, union(zip(starts, ends, strict=True)))


def contains(runs: Runs, number: int) -> bool:
    after = bisect_right(runs, (number, ENDLESS))
    return after > 0 and number <= runs[after - 1][1]


def count(runs: Runs) -> int:
    return sum(last - first + 1 for first, last in runs)


def newest_first(runs: Runs) -> Iterator[int]:
    for first, last in reversed(runs):
        yield from range(last, first - 1, -1)
