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

**Left.** A session's result and its events are plain JSON for any HTTP client, so `result(T)` gives every field as set, and an offset for a zone.
Carrying notes there needs a new field in the HTTP API.
