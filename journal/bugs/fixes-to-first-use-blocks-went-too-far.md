# Three fixes to first-use blocks lost a setting or refused a sound app

**Found by** a tester of those fixes, on real processes. Each form held before them.

| how it showed | cause | fix |
|---|---|---|
| A block set a header or `openai.organization` from an argument, and the call reset its flag. A restore lost the value | Whatever such a block had given was taken for a login | Only a secret from a file, which would otherwise be refused, is left out, and not if the block reads an argument |
| An `auth` was refused if methods came to its block by an alias or a list of hooks | A way to a block was found only by functions' own names | A variable that holds such a function leads there too, and a block that a method was seen to run needs no search |
| A block that read `len(LOG)` had its guard saved, so a restore lost its `auth` | httpx keeps it as `_auth`, which did not match the block's `auth`, so the block was not known to be needed again | Both names count, as they did for headers |

The variables alone still refused `self.prep = log_in`, which is why the run is noted too.

**Tests.** The entries of `CARRIED` in `tests/workflow/test_first_use.py` that name a reset flag or an `auth`.

**Cost.** A service's token whose flag a method resets is saved. A block that gives an `auth` and also adds to a global log is refused, as it was before those fixes. What stays open is in `objects-before-state-was-self.md`.
