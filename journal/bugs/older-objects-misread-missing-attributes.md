# An object from before a deploy parked at a user's typo

**Who found it.** A tester of upgrades.

**How it showed.** After any change to `__init__`, `getattr(self, command)` with a mistyped command parked the session at every resume. A field that a method had deleted got its default back at each call. A class such as `_Row = namedtuple("Row", ...)` could not be saved at all.

**Cause.** Every missing attribute of such an object was taken for one that the deploy had added. A class was looked for only under its own name.

**Fix.** Only a name that the code spells out, or that the constructor names, parks. Using the constructor's names alone would miss an attribute that another module sets. A snapshot lists its deleted fields. A class is also found by the variable that holds it.

**Cost.** Snapshots gain `deleted`.

**Test.** `test_a_name_from_a_user_is_an_ordinary_error_after_a_deploy` and the next two in `tests/workflow/test_deploying_objects.py`.
