"""How often a restored set lists its items as the live one does: journal/whole-snapshots.md.

python experiments/state/set_order.py
"""

from random import Random

from stoker.workflow.encoding.ordered import OrderedSet

TRIALS = 2000


def listed(live):
    """Release 0.3.0: keep the live set, and restore from a list of its items."""
    return live, set(list(live))  # noqa: C414


def rebuilt(live):
    """The loser: make the live set anew after each call, as a restore would."""
    return set(list(live)), set(list(live))  # noqa: C414


def ordered(live):
    return OrderedSet(live), OrderedSet(live)


for way in (listed, rebuilt, ordered):
    chance, unchanged, alike = Random(0), 0, 0
    for _ in range(TRIALS):
        items = set(chance.sample(range(1000), 60))
        for item in chance.sample(sorted(items), chance.randint(0, 55)):
            items.remove(item)
        before = list(items)
        live, restored = way(items)
        unchanged += before == list(restored)
        for item in chance.sample(range(1000), 5):
            live.add(item)
            restored.add(item)
        alike += list(live) == list(restored)
    print(f"{way.__name__}: as saved {unchanged / TRIALS:.0%}, as live later {alike / TRIALS:.0%}")
