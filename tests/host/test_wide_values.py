"""Comparing a request with a stored one builds nothing for each of its keys."""

import tracemalloc

import pytest

from stoker.host.serving.service import _same
from stoker.host.storage.history import message_digest


@pytest.mark.parametrize("compare", [message_digest, lambda wide: _same(b'{"a":1}', wide, True)])
def test_an_object_with_very_many_keys_is_not_taken_apart(compare):
    wide = b'{"$stoker":[],%b}' % b",".join(b'"%d":0' % n for n in range(100_000))
    tracemalloc.start()
    try:
        compare(wide)
        assert tracemalloc.get_traced_memory()[1] < 2 * len(wide)
    finally:
        tracemalloc.stop()
