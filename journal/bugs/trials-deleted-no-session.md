# The simulated trials deleted no session

**Who found it.** The developer who moved histories to blobs.

**How it showed.** No checker caught a mutation that deletes blobs which the log still names, and it was dropped.

**Cause.** Only a deletion soon after a session's last records reaches that safeguard.

**Fix.** A second kind of trial deletes half of its sessions as they end, and expects them to stay gone. The other trials keep their workloads and seeds.

**Cost.** About 30 s of tests.

**Test.** `tests/sim/test_deletions.py`, which catches the mutation.
