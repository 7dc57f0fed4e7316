# Large results that came together all passed the pause for space

**Found by** the project's own test, after a change of scheduling moved its timing.

**How it showed.** A tenant that should be paused at 75% of a 12 MiB quota reached 84% with results of 1 MB. On eight simulated seeds the unchanged scheduler reached 80 to 88%, so the test had passed by luck.

**Cause.** Growth was judged in the next turn of the loop. All the results that came in the same turn were taken first.

**Fix.** The host judges growth as soon as it has handled each result. The same eight seeds now end at 76 to 80%.

**Test.** `tests/host/test_ledger_space.py::test_large_results_that_come_together_do_not_all_pass_the_pause`.

**Cost.** A type check for each event and a call for each result. A result that takes a shard past its notice is judged twice.
