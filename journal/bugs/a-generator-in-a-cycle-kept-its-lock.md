# A dropped generator in a cycle kept its lock

**Who found it.** A tester of the fix for dropped generators.

**How it showed.** An object held its own async generator, which held a lock. The agent dropped the object, and waited for that lock for ever.

**Cause.** The loop holds every generator, so neither reference counts nor the collector could free the cycle.

**Fix.** When an agent has no call running, `replay/cycles.py` does the collector's arithmetic on what each paused generator refers to. The closing is recorded, as for any other.

**Cost.** Up to 200 objects are looked at for each of 16 generators, at such a step. A larger cycle stays open until the agent ends.

**Test.** `tests/workflow/test_generator_cycles.py`.
