# The audit can miss a removed lease

**Who found it.** The audit's own suite, on the final code.

**How it showed.** The job `without-lease` removes the safeguard that keeps an object in one place, and must then break `one_holder`. On seed 801465636 all 31 checks held, after 6 cuts, 10 pauses, 7 kills and 33 moves of a holder. The other four removed safeguards were caught. The machine's load was between 20 and 35.

**Cause.** It was not traced, and the job was not run again. A guess is that no fault fell while a holder's call was running, since the schedule draws its faults at random and a seed does not fix their timing.

**What it means.** It shows no fault in Stoker, but one clean run of `leftovers` is weaker evidence for the lease than it looks. No fix was tried. It has no expected-to-fail test, since the miss depends on timing and a strict one would fail CI whenever the job did its work.

**Settled.** The profile `leftovers` keeps its random faults, and adds one aimed pause for each sandbox. It waits until the record shows a method running there, stops the whole node for 10 s, and lets the workers go on a second before the node. The report counts the holders that were replaced during such a pause, and a job that catches nothing with a count of 0 is inconclusive.

| seed | pause | lease | holders replaced while paused | breaches of `one_holder` |
|---|---|---|---|---|
| 801465636 | 7 s | removed | 7 | 12 |
| 334788293 | 7 s | removed | 9 | 34 |
| 801465636 | 10 s | removed | 15 | 20 |
| 801465636 | 7 s, and 10 s | kept | 0 | 0 |
| 334788293 | 10 s | kept | 6 | 0 |

The pause was lengthened on a wrong guess, that 7 s was too short for a move with the lease kept. Most take about 5.3 s. That seed's other faults keep the other two sandboxes down at the same time, so its clean runs say little about the lease, and the count now shows that.

**Mended again.** Among random faults the job could still be inconclusive, since they can leave a new holder nowhere to go. It now uses the profile `ambushes`, which has only aimed faults: in turn, a sandbox is paused in a method, or cut off together with one host. The job with the safeguards kept is inconclusive too, unless holders were replaced in both ways. [The audit of format 4](audit-of-format-4.md) has the counts.
