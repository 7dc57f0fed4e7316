# A flag was lost at a restore if its block also logged

**Found by** a tester of stateful objects. The fix in `same-name-spoils-first-use.md` had brought it back.

**How it showed.** `freeze` logged a line and set `Flags.read_only`. After a restore the object wrote again.

**Cause.** A flag is left out only if no other code uses it. A reader that reached it through an instance, a parameter or a relative import had no known holder, and so matched no variable.

**Fix.** An unknown holder matches any. An attribute of `self` that its class does not have still matches only its like.

**Cost.** None.

**Test:** "flag that is logged, and read through an instance" in `tests/workflow/test_resources.py`.
