# Stoker's check of a large result timed its tool out

**Found by** a tester of clients. It was a regression of reading every value back.

**How it showed.** A tool with `timeout=5` returned 100,000 small models after 0.5 s. It was run again, and its session failed with
`Timeout`.

**Cause.** The attempt's timer ran until the result had been written, read back and compared.

**Fix.** A worker already told its node when a method had returned, so that saving its object had a limit of its own. It now does so before
the result is written, and for tools too. The check may take as long as the `timeout`, and at least 120 s.

**Test.** `tests/sandbox/test_checking_results.py`.

**Cost.** One more message from a worker to its node, for a tool that has a timeout, is not shared, and returns more than text, an integer
or `None`. It was not measured.

**What is left.** Reading the arguments still counts, and so does a shared call's check (`open-values.md`).
