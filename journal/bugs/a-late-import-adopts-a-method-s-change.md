# A late import took a method's change for the import's

**Found by** a fixer who ran the tests on Python 3.13.

**How it showed.** A method set a client's `auth`, and then imported a module. The call was confirmed, and the value was not restored.

**Cause.** The walk after an import followed the client's present attributes, so the new value got a path as if the app's import had made it. The test of this imported a module that Python 3.11 had loaded already.

**Fix.** The walk skips an attribute that is not as the import left it.

**Cost.** None.

**Test:** "API._auth (after a late import)" in `tests/workflow/test_inside_resources.py`.
