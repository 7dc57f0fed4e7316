from hypothesis import given
from hypothesis import strategies as st

from stoker.protocol.transcript import Transcript

MESSAGES = st.lists(st.binary(max_size=4), max_size=8)


@given(MESSAGES, MESSAGES, st.integers(0, 2**64 - 1))
def test_extending_is_the_same_as_appending(first, second, seed):
    one, other = Transcript(first + second, seed), Transcript(first, seed)
    other.extend(second)
    assert (one.messages, one.digests, one.sizes) == (other.messages, other.digests, other.sizes)
