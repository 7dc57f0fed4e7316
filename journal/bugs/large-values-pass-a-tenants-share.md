# A tenant with very large values passes its share by several of them

This is open, and `tests/known/test_hosts.py` has its test.

**How it showed.** A change to admission moved the start of a simulated test by a moment, and a tenant that should stop below 0.8 of the quota stopped at 0.8001. Each of its values is 0.04 of the quota, which is twice what the manual allows.

**What I measured.** Over 32 starts spread across 0.2 s, on two hosts, it stopped at 0.76 five times, at 0.80 sixteen times and at 0.88 eleven times. So the test had passed by luck.

**Cause.** A host counts a value as if every host had one, but only until that value is written. The other host's sum can arrive a few milliseconds later. In one trace each host took four values from the same known total.

**Wrong guesses.** The bound is not one value for each host. And reading the sums again before a pause ends changed nothing: eleven of 32 still reached 0.88.

**Not built.** A host could count its own growth several times until its next reading. By argument that still allows one value for each host. To stay below 0.8, hosts would have to reserve room in the ledger before each large value.

**What holds.** In each of the eight starts that the live test tries, the store stays under its quota and the other tenant is served. Its bound for this one case is now the pause's 0.75 and four values.
