# A deploy turned a saved READ into ADMIN

**Who found it.** A tester of upgrades.

**How it showed.** After a member was added at the top of a `Flag`, an object that held READ held ADMIN. A field that was added in the middle of a named tuple took its neighbour's value.

**Cause.** Flags were saved by number, and named tuples by position.

**Fix.** Snapshots hold the names, and loads match by them. Older snapshots load as before, and gain the names at their next save.

**Cost.** A few bytes for each class and flag. A renamed flag now needs an alias, and a renamed field of a tuple counts as a new one.

**Test.** `test_random_edits_and_rollbacks_change_no_saved_value` in `tests/workflow/test_deploying_objects.py`.
