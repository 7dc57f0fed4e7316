# A large dict of a union was refused as too slow to check

**Found by** a tester of values. It was a regression from 7b4c84e, which 00c5e6f made worse.

**How it showed.** A message for `RootModel[dict[str, Failed | int]]` had 10,000 entries, 900 of them records. It was refused, since its
check took over 5 s. Reading an event of a large dict with enums took seconds too.

**Cause.** Each key that holds a record or an enum has a note, up to 1,000 of them, and the reader listed the whole dict anew for each note.

**Fix.** A check lists each dict once. What it accepts and refuses is otherwise the same. On a busy machine, that message's session now ends
in 1.0 s, and one with 30,000 entries in 1.3 s.

**Test.** `tests/workflow/test_large_unions.py`, which counts the work and does not time it.

**Cost.** The check holds a shallow copy of each dict that it passes until it ends.
