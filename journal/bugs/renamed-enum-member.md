# Renaming a member of an enum failed a live object's calls

**Found by** a tester of stateful objects.

**How it showed.** A deploy renamed `CANCELED` to `CANCELLED` and kept its value. Calls that used the saved member failed. Format 2 had saved the value.

**Cause.** A member was saved by its name alone.

**Fix.** A member whose value is text is saved with a digest of that, by which it is found if the name is gone. It is a digest because the text may come from the environment. Numbers are not used: `auto()` gives the number of a removed member to another, which would be a wrong answer.

**Cost.** About 17 bytes for each distinct member in a snapshot.

**Test:** `test_a_member_is_found_by_its_text_but_not_by_its_number` in `tests/workflow/test_deploying_objects.py`.
