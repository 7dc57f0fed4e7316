# Weights did not divide the slots

**Who found it.** A tester of overload.

**How it showed.** A tenant that wanted 12 of 16 slots, within its share, got 7. With two weights of 100, one that wanted 7 got 2 or 3.

**Cause.** A session's setback counted against other tenants too. A tenant's was divided by its weight alone.

**Fix.** A session's setback counts only within its tenant, and weights are divided by the heaviest one present. That alone let a backlog of long calls age past its share twice as fast, which `test_slots.py` caught. So a tenant's setback doubles beyond its first quarter.

**Cost.** [The simulated figures](stalled-turns-stood-still.md) include this change.

**Test.** `tests/policy/test_starvation.py`.
