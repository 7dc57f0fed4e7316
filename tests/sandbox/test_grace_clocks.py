import pytest

from stoker.protocol.grace import Contact, Moment
from stoker.sandbox.grace import NEVER, Grace


@pytest.mark.parametrize(
    ("promise", "counts"),
    [(Moment(10, 110), True), (Moment(10, 112.5), False), (Moment(12.5, 110), False)],
)
def test_a_promise_counts_only_within_the_grace_on_both_clocks(promise, counts):
    grace = Grace(10.0)
    grace.on_read(Moment(0, 100))
    start = grace.on_contact(Contact("host", "node", 0.0, promise), 13.0)
    assert start == (promise if counts else NEVER)
