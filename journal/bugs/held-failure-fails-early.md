# A failure that was held in an array or on a class counted as dropped

**Found by** a tester of values.

**How it showed.** An agent kept its futures in a numpy array, or on a class of its own, and was failed before it could handle one's failure.

**Cause.** The search for what an agent can reach follows what the garbage collector reports. An array reports nothing, and the search
stopped at every class, since most lead to the rest of the process.

**Fix.** From rules 3 it looks into arrays of objects, and into classes that a function made.

**Limit.** Another container that is written in C and hides its contents from the collector would have the same effect.

**Test.** `test_a_failure_that_is_held_can_be_handled_later` in `tests/workflow/test_loop_leaks.py`.

**Cost.** None while no failure is unhandled and no generator is suspended.
