# A step that had just gone to a restarted instance was sent again

The benchmark's new rolling deploy ran one step twice on real processes. In simulation it did so on one seed in 18. A host sent the step to an instance that had just restarted, and 40 ms later to another.

A host notes a lost incarnation when it reads the membership, and sends its steps elsewhere at its next tick, by the instance's name. If the new incarnation reported between the two, it was given steps, and the tick took those for lost as well. No answer was wrong, since only one result commits.

I first blamed a takeover that did not yet know of the new incarnation. A trace of the messages showed that both sendings came from one host.

Now an instance is not up until its last loss has been handled, which delays its first step by at most a tick and a report.

The same test later failed with six repeats. In one of six further runs, five methods ran twice, and each began again 0.4 s after the run had ended. The harness was then stopping every node at once, so the count was at fault. `repeated_runs` now counts only starts within the run. The first failure on real processes may have had this cause too.
