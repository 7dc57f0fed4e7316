# A new token undid a demotion

**Who found it.** A tester of tokens. Release 0.5.0 did not have it.

**How it showed.** An operator was demoted while one cell was down. It then got a new token in that cell alone, and was an operator everywhere once the cells met.

**Cause.** Each new token wrote its cell's copy of `operator` again, so that a later table in the file could not promote it. The stale copy was then the newest.

**Fix.** Only "no operator" is written with a token, which is all that the guard against the file needs.

**Cost.** None. The reverse still holds: a new token in a cell that missed a promotion undoes that promotion.

**Test.** The last test of `tests/cells/test_small_commands.py`.
