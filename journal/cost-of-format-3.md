# What the fixes of format 3 cost a step

I measured the fixes together, not one by one: `stoker bench no-op --set run.warmup_s=4 --set run.measure_s=12`, three times alternately on an idle machine of 32 cores, `7b4c84e` against `07c0c47`. The figures are bad: 2.4 times the CPU a step (1,261 steps a CPU-second against 3,026), a third of the throughput, and a p99 of 2.5 s where it was 0.18 s. Every run whose last line I saw had every answer right; one run's last line was cut off.

I did not find which fix costs what. The p99 is too large for a constant cost a step, so I suspect a bug. The suspects are the new checks on values, the second commit of a plain send, the gate that now orders turns, and the replacing of stalled workers. `peak` was not run, and later commits changed the checks on values again.

## The later fixes

The same command, three times alternately, on `0ea8d84` against `7cc15f0`: a median of 1,487 steps a CPU-second (1,223 to 1,566) against 1,437 (1,281 to 1,480). That is within the noise. One of the later commit's runs was invalid, since its load generator fell behind. `no-op` has no stateful objects, no second ledger and no streamed replies, so the fixes to those were not measured.

The same again, on `5eb2bac` against `6528341`, which has the fixes to scheduling, the mailbox and clients' values: a median of 1,294 (1,265 to 1,591) against 1,181 (1,156 to 1,183). Five of the six runs were invalid, since the load generator fell behind, so the 9% is rough. No answer was wrong.

## Where it goes

I was wrong to suspect a bug in scheduling. In `no-op` each host's agent worker now runs at 100% of a core, and the load is a closed loop, so the p99 is the queue in front of that worker. In one 5 s sample of a worker (py-spy, on a busy machine), 36 of every 71 samples were in the comparison that checks a value against what it decodes to. The workload hands each agent a large nested plan, which is walked when the session opens, when a child is called and when the child starts. That is the price of the check, and I left it.

## All the fixes, on `peak`

[The published figures](earlier-figures.md#the-cost-of-a-step-today) are of `15e60d1`. The same three pairs with `ff0d193` gave 6.10 cores (5.74 to 6.22) against 3.97 (3.67 to 4.45), and 9.3 GB against 3.1. The ratio is 1.54 there and 1.52 later, so the last fixes, class notes on events among them, cost nothing that this shows.

I had not expected the memory, which `no-op` had hidden by having one tenant, and first took it for a leak. At scale 0.02, with 40 tenants, the sandboxes had 114 processes with 834 MB of proportional memory, and the log showed 31 further imports. No worker serves two tenants now, and the workload's own import counts as making a value that they may not share. I did not measure those two fixes apart.
