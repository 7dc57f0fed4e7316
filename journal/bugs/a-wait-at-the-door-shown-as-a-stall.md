# The benchmark showed a wait at the gateway's door as a stall

**Found by** runs of the benchmark, whose longest stalls nobody had traced.

**How it showed.** `stoker bench stock --scale 0.02 --speed 3 --seed 8834 --set run.drain_s=1100 --peer gateway` reported a stall of 752 s, a step with 250 s of overhead, and two unfinished turns. The logs had no error.

**Cause.** The plain driver took a session for admitted before its first call, and retried a 429 without recording it. Overhead is in real seconds, so both figures fit one wait at speed 3. In a run whose records were kept, the longest stall was 544 s, and every one over 30 s came before a session's first call, while the door was shut after the burst.

**Fix.** The driver records those refusals, and the session counts as admitted from the try after the last. The wait still counts in the turn's time, its slowdown and `first_step_s`, as it does for a workflow. A 429 for any later call is now the violation `refused_admitted`, which no run through the gateway had checked.

**Test.** `tests/bench/peers/test_refusals.py`. The same command then gave 780 right answers, 5,206 refusals and a longest stall of 45 s. Its two unfinished turns had waited 606 and 692 s at the door, and were taking steps when the run ended.

**Cost.** None to the runtime. No user waits less than before.

## What the runs showed besides

All were real processes on a machine of 32 cores, whose load from other work was 20 to 77. That inflates their overheads. Times are scenario seconds.

| Seen | Traced to |
|---|---|
| The stall of 45 s in an admitted gateway session | Overload. The gauge put the contexts at 1.7 times the caches, the prefill lanes were full, and the gate held up to 89 calls. Its share of that one wait was not measured |
| The door stays shut for 300 s after the lanes have fallen to about 40% | The budget of agents had sunk to about its least, 64. The likely cause is that the governor's target falls quickly and rises slowly. This was not changed |
| `shared-prefixes` through the gateway, on the same seed, stopped at second 2,030 | A lasting overload. 259 sessions stood in line and about 0.06 a second got in, which makes over an hour, with the lanes half busy. No admitted session stalled for over 30 s. This may be the 75 minutes that were once seen on a like workload, whose records are gone |
| `chaos --scale 0.04 --speed 2 --seed 14022`: a stall of 39 s | That user was on the cut-off side of the split of 40 s. Running turns stalled for at most 22 s, also in the split |
| The same run's overheads of up to 1,238 s | The five largest were long test runs that began again 10 to 12 s after sandboxes were paused or cut off |

That run of `chaos` finished all 1,447 turns. A stall of 222 s with 33 unfinished turns, once reported under chaos, did not recur. Its records are gone, so its cause is unknown.

**Wrong guesses.** The gate was the first suspect for the 752 s. In the run with 544 s, a host held at most 12 calls whenever it was sampled.
