# Unset fields, time zones and the order of an OrderedDict were lost

**Found by** a tester of values. The zones were a documented limit.

**How it showed.** `Patch(name="Ann")` arrived with every field set, so a partial update overwrote the rest. A datetime in Paris arrived with a
fixed offset, and a day later was an hour off. An `OrderedDict` after `move_to_end` arrived in its first order. A model with a set of models
could not be passed at all.

**Cause.** JSON has no place for the first two. msgspec and Pydantic read an `OrderedDict`'s underlying dict. Sets were found by dumping the
model in Python mode, which puts dicts in a set.

**Fix.** `encoding/writing.py` walks the value itself, and puts Pydantic's output in order by pairing it with the live model.
`encoding/notes.py` sends unset fields, zones and folds in an envelope beside the JSON, only when there are any.

I decided against `exclude_unset`: it drops discriminators and `default_factory` ids, and a reader with no type would lose fields. A suffix
such as `[Europe/Paris]` is read by neither library. Notes are applied after validation and cannot change a field, so a client may send them.

My first walk for notes followed excluded fields, and never ended on a child's link to its parent.

**Tests.** `test_it_arrives_whole` in `tests/workflow/test_doors.py`, and `test_random_values.py`.

**Cost.** A change of format for rules 3. A model with unset fields takes about 30 bytes more, and the key `$stoker` is reserved.

A session's result and its events got their notes later: see `results-and-events-lose-their-notes.md`.

**What the first fix got wrong.** A tester found three faults in the notes. Their tests are in `tests/workflow/test_ordinary_values.py`.

- Notes were applied by position after validation, so a validator that sorted a list of patches made them wipe the wrong fields. If a type
  runs code of its own, each item is now matched to the one that was sent: by its JSON, or else by the parts that it shares with just one.
  A list that is moved and changed beyond that is refused. It costs one more writing of such a list. A validator that moves items and also
  changes every part that tells them apart cannot be seen. Leaving the unset keys out before validation would have let Pydantic keep track,
  but a default factory would then run again, and a union would lose its tag (`test_notes_follow_the_items_that_a_validator_moves`).
- One note for each item took 7 MB of times over the limit of 16 MiB. Neighbours that are alike now share a note. That alone turned the
  refusal into a parked agent, as one `await` decoded the value three times, so the first `await` now takes the copy that was made on
  delivery (`test_items_that_are_alike_share_their_notes`). The values of a dict still have a note each.
- A dict's keys had no notes, so one with a `ZoneInfo` was refused (`test_a_key_keeps_its_zone`).
