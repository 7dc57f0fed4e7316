"""Resting sessions are counted as they come and go."""

from collections import Counter
from random import Random

from stoker.host.storage.census import JUDGED, CountedRows, sort_of
from stoker.host.storage.records import LooseEnds, Row


def test_the_counts_are_those_of_the_rows_after_any_changes():
    random, rows = Random(3), CountedRows()
    for step in range(3000):
        id, state = str(random.randrange(300)), random.choice(["waiting", "done", "failed"])
        row = Row("t", "a", random.choice("12"), state, 0, random.random(), 1, 0, 0, None, 0, (), 0)
        row.loose_ends = random.choice([None, LooseEnds(1)])
        if step == 2000:
            rows.clear()
        elif random.random() < 0.3:
            rows.pop(id, None)
        else:
            rows.add_all({id: row})
        ends = [(it.updated_at, JUDGED[it.state]) for it in rows.values() if it.state in JUDGED]
        assert rows.latest_ends() == sorted(ends, reverse=True)[:50]
    sorts = (sort_of(it.state, it.version, False, it.loose_ends) for it in rows.values())
    assert +rows.sorts == Counter(sorts)
