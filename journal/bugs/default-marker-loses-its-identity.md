# A default that was a marker was copied, so `is` took the other branch

**Found by** a tester of values. It was a regression of giving each run its own defaults.

**How it showed.** With `budget: Budget = UNLIMITED`, a frozen dataclass, `budget is UNLIMITED` was false. So was the test for an `object()`
inside a default dict.

**Cause.** Every record counted as mutable, and a mutable default was copied with all that it held.

**Fix.** A frozen record is mutable only if one of its parts is. Parts with nothing to change are put in `deepcopy`'s memo, so they are kept.
An object with attributes inside a container is still copied, since sharing it could pass one session's data to another.

**Test.** `test_a_default_that_cannot_change_keeps_its_identity` in `tests/workflow/test_validators.py`.

**Cost.** None.
