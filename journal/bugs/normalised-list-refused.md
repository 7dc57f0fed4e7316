# A list whose items a validator normalises was refused

**Found by** a tester of values.

**How it showed.** A client sent three models with the labels `Bug`, `bug` and `bug`, some with an unset field, for a type whose validator
lowers each label. It got `BadRequest`: "a validator both moves and changes the items of a list". Of the 729 lists of three that nine such
items make, 180 were refused. None arrived wrong.

**Cause.** Notes about unset fields follow the items that a validator moves, and items are matched by their contents. Any validator
anywhere in the type turned that matching on. A label that had become another item's then looked like a move.

**Fix.** `may_move_items` in `encoding/matching.py` asks whether any code is given a whole list whose items may have notes. If none is, the
items keep their places, and nothing is matched. All 729 lists now arrive whole. Where the annotation leaves any doubt, as with `Any` or a
custom schema, items are matched as before.

**What I weighed and dropped.** Leaving unset fields out of the JSON would need no notes, but makes each default anew, and a default may
differ each time. Reading the list a second time in another order, to see whether the result follows, cannot see a sort whose items end up
equal. Deciding from Pydantic's core schema alone needed a second rule for dataclasses, and references hide what is inside a schema.

**Tests.** `test_items_that_are_normalised_one_by_one_keep_their_places` in `tests/workflow/test_validators.py` fails without the fix. The
last test of that kind there shows that notes still follow a sort, wherever it is declared.

**Cost.** None.
