# The items of an `Iterable` field skipped their serializer

**Found by** a tester of values. It was a regression of `an-iterable-field-arrives-empty.md`.

**How it showed.** An event with `Iterable[PublicUser]` showed a subclass's password hash, and a masked card number went out whole. So did
the app's own `model_dump`. A frozen model with such a field lost its hash.

**Cause.** The iterator had been replaced by a plain list. Pydantic uses the annotation only for an iterator, and writes anything else by
its runtime type.

**Fix.** The field is now `records.Items`, a list that is also an iterator and begins anew for each pass, with a cursor for each thread.
Giving Stoker's own writer another schema would have left the leak in the app's `model_dump`.

**What the first version missed.** It began anew only at its end. Pydantic tries each member of a union in turn, and one that gave up
halfway left the next with only the later items. It now also rewinds when its length is asked, which Pydantic does before each pass to JSON.
That is not documented, so `test_a_union_member_that_gives_up_halfway_loses_no_items` guards it.

The tester then found that a loop over `model_dump()`'s view of the field never ended if it sent the model. A field that is being read is
now replaced by a copy before it is written. What is left of that is in `open-values.md`.

**Test.** `test_items_are_written_by_their_annotation_each_time` and those after it, in `tests/workflow/test_iterable_fields.py`.

**Cost.** One Python call for each item that is written. It was not measured. A saved object that holds such a field names this class.
