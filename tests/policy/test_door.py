from heapq import heappop, heappush
from statistics import median

import pytest

from stoker.policy.aware.door import Door


def play(arrivals, rate, until_s, patient=lambda number: True):
    """Arrivals are (time, tenant). Returns the admitted ones' waits by number, and the tries."""
    door, due, waits, tries = Door(), [], {}, 0
    door.rate = rate
    for number, (at, _) in enumerate(arrivals):
        heappush(due, (at, number))
    while due and due[0][0] < until_s:
        now, number = heappop(due)
        first_s, tenant = arrivals[number]
        retry_s = door.admit(tenant, now - first_s, now)
        tries += 1
        assert 0 <= retry_s <= 60
        if not retry_s:
            waits[number] = now - first_s
        elif patient(number):
            heappush(due, (now + retry_s + 0.01, number))
    door.advance(until_s + 61)
    assert door.waiting == 0
    return waits, tries


def test_an_open_door_refuses_nobody():
    waits, tries = play([(0.0, "a")] * 100, None, 10)
    assert len(waits) == tries == 100


def test_tickets_are_served_in_order_at_the_rate_with_few_tries():
    arrivals = [(n / 20, "a") for n in range(2000)]
    waits, tries = play(arrivals, 2.0, 1100)
    assert len(waits) == 2000
    for number, waited_s in waits.items():
        assert arrivals[number][0] + waited_s == pytest.approx(number / 2, abs=25)
    assert tries < 2000 * 20


def test_those_who_give_up_do_not_block_the_line():
    waits, _ = play([(n / 20, "a") for n in range(2000)], 2.0, 200, lambda number: number % 10 == 0)
    assert all(number in waits for number in range(0, 2000, 10))


def test_a_flood_from_one_tenant_does_not_starve_another():
    flood = [(n / 100, "flood") for n in range(5000)]
    waits, _ = play(flood + [(60.0 + 10 * n, "quiet") for n in range(30)], 2.0, 400)
    assert median(waits[5000 + n] for n in range(30)) < 10
    assert len(waits) > 0.95 * 2 * 400


def test_a_shut_door_calls_the_head_of_its_line_back_soon():
    door = Door()
    door.rate = 0.0
    retries = [door.admit("a", 0.0, n / 1000) for n in range(200)]
    assert retries[0] == 1
    assert retries[-1] == 60


@pytest.mark.parametrize("rate", [None, 2.0])
def test_tickets_left_by_impatient_clients_do_not_keep_an_idle_door_shut(rate):
    door = Door()
    door.rate = 0.0
    for second in range(100):
        assert all(door.admit("a", second - n / 100, second + 1, 0) for n in range(30))
    door.rate, waiting = rate, list(range(30))
    for tenth in range(1000, 1600):
        if waiting and not door.admit("a", tenth / 10 - waiting[0] / 100, tenth / 10 + 1, 5):
            waiting.pop(0)
        waiting = waiting[1:] + waiting[:1]
        if tenth == 1250:
            assert len(waiting) < 5
    assert not waiting
