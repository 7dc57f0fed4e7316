# A list was refused as moved and changed, though nothing had moved

**Found by** a tester of values. It was a regression of the fix that lets notes follow a list's items.

**How it showed.** `[{"title": "a", "due": t1, "priority": 1}, {"title": "b", "due": t2}]` for `list[Task]` was refused with "a validator
both moves and changes the items", if the times had a zone and `Task` ran any code of its own.

**Cause.** A changed item is known by the parts that just one sent item has. The second task was given the default `priority: 1`, which only
the first had spelt out, so it seemed to come from both.

**Fix.** A part tells of an item's origin only if it is unique on both sides. If that still leaves two, one whose parts are all there wins.
I decided against a majority of parts: a validator that sorts a list and renumbers two fields would outvote the field that tells the truth.

**Tests.** `test_items_that_become_more_alike_have_not_moved` and
`test_an_item_is_not_taken_for_a_dropped_one_that_spelt_out_its_default` in `tests/workflow/test_ordinary_values.py`.

**Cost.** None.
