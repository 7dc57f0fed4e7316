"""A patch gives back the new value exactly, and is small where little has changed."""

from random import Random

import pytest

from stoker.host.storage.patches import PIECE_BYTES, between_lists, patched, to_bytes


def new_bytes(patch):
    return sum(len(part) for part in patch if isinstance(part, bytes))


@pytest.mark.parametrize("seed", range(20))
def test_bytes_survive_any_series_of_edits(seed):
    rng, pieces, data = Random(seed), [], b""
    for _ in range(40):
        start = rng.randint(0, len(data))
        end = min(start + rng.choice([0, 3, 5000]), len(data))
        added = rng.choice([rng.randbytes(rng.choice([1, 9000])), b"a" * 3000, data[:2500]])
        data = data[:start] + added + data[end:]
        pieces = patched(pieces, to_bytes(pieces, data))
        assert b"".join(pieces) == data


def test_a_history_that_grows_behind_a_counter_costs_what_it_adds():
    rng, pieces, history = Random(0), [], b""
    for count in range(300):
        history += rng.randbytes(rng.choice([20, 700, 4000]))
        added = len(history) - sum(map(len, pieces))
        patch = to_bytes(pieces, data := b"{%d,[%b]}" % (count, history))
        pieces = patched(pieces, patch)
        assert b"".join(pieces) == data and new_bytes(patch) < added + 3 * PIECE_BYTES
    assert len(pieces) < 2 * len(data) / PIECE_BYTES


def test_a_list_keeps_the_items_that_an_edit_leaves():
    old = [b"%d" % n for n in range(100)]
    new = [b"reworded", *old[1:10], *old[50:], b"new", old[3]]
    patch = between_lists(old, new)
    assert patch == [b"reworded", (1, 10), (50, 100), b"new", (3, 4)]
    assert patched(old, patch) == new
