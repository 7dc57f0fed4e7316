# A default such as `date.today` was another in a replay

**Found by** a tester of values, for ids and clocks. The slow ones stayed open after that fix.

**How it showed.** A message left out `day: date = Field(default_factory=date.today)`. After midnight a replay read it with another day,
so the agent parked, or gave an answer that contradicted its first.

**Cause.** The journal holds the message, and not its defaults. The check read it twice and compared, which shows only what changes at once.

**Fix.** `encoding/defaults.py` runs each default factory of a class once under `sys.setprofile`, on a thread that has no agent. If it
consults the clock, a random generator or the machine's identity, then an agent's argument, a message or a reply must give that field.

Options that lost:

- Storing the filled-in value would refuse nothing. But a message is committed before its type is known, so it needs one more entry for each
  message, and a new kind of call.
- Allowing only factories that are plainly constant would refuse `lambda: list(DEFAULTS)`.
- Watching the whole reading would refuse a validator that only checks that a date is in the future.

The profiler does not see calls from C, so a `partial` and a nested record's own factories are looked at separately. Only a factory's second
run is watched, since a cache that it fills would otherwise make one process refuse what another had taken.

**Tests.** `tests/workflow/test_defaults.py`.

**Cost.** Each factory runs twice more in each process. A validator that reads the clock, or a factory that reads a global that changes, is
the agent's own code, and must be deterministic like the rest of it.
