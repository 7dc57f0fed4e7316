# When a validator dropped one item of a list, the others were not checked

**Found by** a tester of values.

**How it showed.** For a list whose validator drops empty lines, `{"sku": "a", "cuont": 5}` was accepted and ordered one, and a subclass lost
its fields. Both were refused if no item was dropped.

**Cause.** The comparison gave up on a list as soon as its length differed.

**Fix.** It asks `encoding/matching.py` where each item came from, as notes do, and compares those pairs. That replaces its own, weaker way
of following a sorted list.

**Test.** `test_the_items_that_a_filter_keeps_are_still_checked` in `tests/workflow/test_validators.py`.

**Cost.** A filtered list is written once more. An item that is changed beyond recognition is still not compared.
