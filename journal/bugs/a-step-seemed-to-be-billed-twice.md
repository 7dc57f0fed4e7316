# A step seemed to be billed twice

**How it showed.** In one of two runs of a soak under random faults, a tenant was billed 1,549 sandbox steps where the checker expected 1,548.

**Cause: very likely the checker.** Stoker bills each committed step, failed ones too. The checker expected a bill only for calls that gave a value, since that tenant plans no failures. But one fault fills a sandbox's disk, and a method that then fails for lack of space was excused by another check and not counted by this one.

**Evidence.** With such methods made 25 times as common and only that fault, the release billed 438 steps where 416 were expected, and the record had exactly 22 of those failures. With them counted, the checker's exact equality held. An unforced run of 300 s with 59 faults had no such failure, and its counts were exact. A reading of the billing code found no path that bills twice.

**What is not known.** The first run's record was not kept, so that its one step was of this kind is an inference. Stoker was not changed.
