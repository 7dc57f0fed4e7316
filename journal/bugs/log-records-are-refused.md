# A handler that kept its records made every method that logs fail

**Found by** a tester of stateful objects. It worked in format 2, which did not watch that global.

**Cause.** A `LogRecord` is a plain object of the standard library, and those were refused.

**Fix.** It is saved by its attributes. A traceback, and arguments that cannot be saved, become text, as when `logging` sends a record to a queue. Leaving records out was rejected, since a method may read them.

**Cost.** The records are in each snapshot. Formatting arguments that cannot be saved calls their `__str__`.

**Test:** "log records" in `tests/workflow/test_inside_resources.py`, and the random programs of `test_any_object.py`.
