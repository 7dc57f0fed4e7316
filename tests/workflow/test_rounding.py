"""The quick tests before the search for a rounded integer let none through."""

from contextlib import nullcontext
from decimal import Decimal

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import stoker
from stoker.workflow.encoding.codecs import codec_for
from stoker.workflow.rules import following

NUMBERS = st.builds(
    lambda bits, n: (n >> bits) - 2**53, st.integers(0, 400), st.integers(0, 2**400)
)


@pytest.mark.parametrize("rules", [2, 3])
@settings(deadline=None, derandomize=True, max_examples=300)
@given(NUMBERS | st.integers(2**53 - 9, 10**16 + 9))
def test_an_integer_is_refused_just_if_its_float_is_another_number(rules, number):
    data = b'[%d,"seed",%d]' % (2**62 + 1, number)
    kept = number in (float(number), Decimal(repr(float(number))))
    with following(rules):
        as_float, as_int = codec_for(tuple[int, str, float]), codec_for(tuple[int, str, int])
    with nullcontext() if kept else pytest.raises(stoker.BadRequest, match="would round"):
        as_float.receive(data, "it")
    assert as_int.receive(data, "it")[0][2] == number
