# An upgrade turned an app's constants into copies

**Who found it.** A tester of upgrades.

**How it showed.** After an upgrade from 0.4.0, `self.plan is PRO` was false, and a cart's product was no longer in the set of those on sale. Nothing parked.

**Cause.** The reader of format 3 ignored the recorded origin of any value that was data.

**Fix.** A frozen global that equals its saved copy is restored as that very object. An instance of the app's that compares by identity parks its session until `adopt` takes it. Lists and dicts are still copied, since their copies equal them.

**Cost.** Such a snapshot is read twice, once.

**Test.** `test_what_the_import_made_is_not_silently_copied_from_format_3` in `tests/workflow/test_deploying_objects.py`.
