# A time's zone changed how its record was made

**Found by** a tester of the fix that gives validators a time's zone. The first two were its regressions.

**How it showed.** Beside a `ZoneInfo`, an attrs converter ran a second time, so an event's 500 cents were read as 50,000. An attrs field
with an alias was refused. A Pydantic model with its own `__init__` still saw no zone, and was an hour off.

**Cause.** To put zones in, a record is read field by field and then given to its constructor, but msgspec never calls that. Pydantic
calls a model's own `__init__`, which goes back to the class's validator and not the one that gives zones.

**Fix.** A record that msgspec could read is built by `msgspec.convert` from its finished fields. An attrs class with a Pydantic rule had
the same fault with no zone in sight: it gets its aliases, and keeps the values that were sent. A model with its own `__init__` has the
zoned validator put on the instance. I first meant to swap it on the class, which other threads would have seen.

**Tests.** The last of `tests/workflow/test_zones.py`, and `test_a_models_own_init_sees_the_zone`.

**Cost.** None.
