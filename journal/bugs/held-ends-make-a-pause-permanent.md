# A pause for space became permanent when agents' ends waited for it

**Found by** a tester of the first attempt in `agents-results-ignore-the-pause.md`, on real processes and with no fault. No release had it.

**How it showed.** With a quota of 64 MiB, 110 jobs each fetched 600 KB and returned a summary of 5 KB. None had ended after 200 s. Before that attempt, all were done after about 80 s. A restart and a child's result did the same.

**Cause.** An agent's end frees its journal. Ends of over 4 KB waited for the pause, which only those ends could lift.

**Fix.** Ends no longer wait. To let through only those that free as much as they store was tried first, and failed for a child whose parent holds the space.

**Test.** `tests/host/test_ends_in_a_pause.py::test_a_pause_ends_as_the_jobs_that_filled_the_ledger_end`.

**Cost.** Large results can again take a tenant past its share.
