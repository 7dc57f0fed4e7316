# The check objected to a class that went with its field

**Who found it.** A tester of the fix that made the check report lost classes.

**How it showed.** A deploy removed a field and its class. `stoker upgrade check` said that sessions would park, though they went on.

**Cause.** The check counted every lost class in a snapshot, including those that are only carried along for a rollback.

**Fix.** It counts those that can be reached without a removed field of a model, a dataclass or a named tuple.

**Cost.** One more walk of a snapshot that has a lost class.

**Test.** `tests/workflow/test_removed_classes.py`.
