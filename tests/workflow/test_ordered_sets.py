"""A restored set stands in for a built-in one, and also keeps its order."""

import operator
from random import Random

import pytest

from stoker.workflow.encoding.ordered import OrderedSet

OPERATORS = [
    getattr(operator, f"__{i}{n}__") for n in ("or", "and", "sub", "xor") for i in ("", "i")
]


@pytest.mark.parametrize("combine", OPERATORS)
def test_it_holds_what_a_set_would_in_the_order_of_its_operands(combine):
    random = Random(0)
    for _ in range(50):
        ours, theirs = (random.sample(range(9), random.randrange(9)) for _ in range(2))
        wanted = combine(set(ours), set(theirs))
        made = combine(OrderedSet(ours), OrderedSet(theirs))
        assert made == wanted
        assert [made.pop() for _ in wanted] == sorted(wanted, key=(ours + theirs).index)
        assert made == set() and not list(made)
