# A time zone parked a framework's agent

**Who found it.** A developer, whose test named a zone inside a hook.

**How it showed.** `ZoneInfo("Asia/Tokyo")` in a `@durable` agent parked its session for I/O.

**Cause.** The guard allowed whatever the `zoneinfo` package did, but its compiled part opens the file with no frame of that package on the stack.

**Fix.** Reads in the zone database's folders are allowed.

**Cost.** None.

**Test.** The case `in_tokyo` of `test_a_changed_value_is_not_validated_twice` in `tests/integrations/test_hooks.py`.
