# Long commands that opened like short ones took their slots

**Found by** a developer, on the simulated cluster.

**How it showed.** Sessions mixed `cd repo && cat ...` with `cd repo && pytest ...` on 16 slots. Between 90 and 290 s, 21% to 99% of the short steps were late in six mixes.

**Cause.** Calls counted as alike if they agreed up to the first space. So a test run got a kept slot, and the `cat` after it was taken for long.

**Fix.** The host counts each word's short and long runs, for each tenant's tool. The word whose odds differ most from the tool's decides, if it is clear. In the same mixes 0 to 9% are late, and none in three.
Words are ignored while under 80% of their recent guesses were right, so that noise does not overrule a session's own record.

**Tests.** `tests/policy/test_words.py`.

**What failed.** A tester's script showed that a session whose `pytest` is always quick lost the kept slots to the others' slow ones. It is now late once, and then judged by its own last such run.

**Considered.** Comparing whole arguments would miss `pytest` on another file. Choosing the purest word would let `cd` outvote a rare `pytest`.

**Cost.** A tool step's record took 21 µs of the host's CPU where it took 2.5, for a command of seven words on a busy machine. The table holds up to 65,536 hashes.

**Still open.** Nothing is known until two such long calls have ended. In the first 90 s of those mixes, 6% to 48% of the short steps were late.
