# A file dated 9999 failed its call

**Who found it.** A tester of workspaces.

**How it showed.** The call ended in `OverflowError`, and its other work was undone.

**Cause.** A manifest keeps nanoseconds in 64 bits.

**Fix.** A time is held to the years 1677 to 2554, as a file system holds it to its own range.

**Cost.** Such a file comes back with the nearest date that fits.

**Test.** `test_a_far_date_does_not_fail_the_save` in `tests/workspace/test_hidden_changes.py`.
