# Load generators outlived a benchmark that was killed

**Found by** the audit, which saw two left running after SIGKILL.

**Cause.** A generator takes the end of its input for the end of the run. If the scenario has faults it then reads every session again, from a cluster that died with the harness, and waits out that reading's limit. Every other child was
tied to the harness by the kernel. Generators alone were not.

**Fix.** They are started on the same leash. **Cost:** none.

**Test.** `tests/bench/test_killed_harness.py`. Its first form used a scenario with no faults and passed without the fix, which is how the final reading was found to be the cause.
