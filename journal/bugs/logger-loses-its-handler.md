# A logger on `self` lost its handler at a restore

**Found by** a tester of stateful objects.

**How it showed.** `__init__` kept a logger and added a `FileHandler`. After a restore the audit file got no more lines, with no error.

**Cause.** A logger is saved by its name, and a restore does not run `__init__`.

**Fix.** A logger is saved only if the import added all of its handlers. Otherwise the call is refused, as it was in format 2.

**Cost.** Such a logger must come from a function that has `functools.cache`, or be set up at import.

**Test:** `test_a_logger_is_kept_only_if_a_new_process_has_its_handlers` in `tests/workflow/test_whole_objects.py`.
