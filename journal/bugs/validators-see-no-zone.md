# A validator saw a time without its zone

**Found by** a tester of values.

**How it showed.** A client sent nine o'clock in Paris, two days before the clocks change, to a type whose validator adds a week. The agent
got a time that was an hour off, with no error. Times under keys that a validator changes lost their zone, and a list was refused when a
validator changed one item's field to another's.

**Cause.** Zones were put on a value after it had been validated, so the type's own code saw only a fixed offset. The notes then had to
follow whatever that code had moved.

**Fix.** `encoding/zones.py` gives a time its zone as it is parsed. For Pydantic it wraps each time in the core schema; for msgspec a time
is a stand-in in a second copy of the annotation. Neither library says where in the JSON a time came from, so a time is known by its clock
and offset. If two share those but not a zone, the value is read once for each choice, and refused if the results differ.

**What I weighed and dropped.** Putting real `datetime`s into the plain data and validating in Python mode knows each time's place
exactly. But a field of `str` would then refuse it, one of `Any` would keep it, and validators that parse text would get no text. Making
each time's text unique with extra zeros changes what such fields receive.

**Trap.** Pydantic passes over a rewritten schema for any model that already has a validator, unless it is told `_use_prebuilt=False`.
Where a version lacks that switch, or a model has its own `__init__` or parses its own times, zones still go on afterwards.

**A regression of the fix,** found by a tester of it: in the second copy, a union that holds such a record was read as the first member that
fits, so 41 for `float | int | Record` became 41.0. The members that run no code now stay one union, which msgspec reads.

**Tests.** `tests/workflow/test_zones.py`, which compares with what the same type makes in the sender's process.

**Cost.** A value with named zones, whose type runs code, is parsed twice more. Other values are read as before.
