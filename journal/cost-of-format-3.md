# What the fixes of format 3 cost a step

I measured the fixes together, not one by one: `stoker bench no-op --set run.warmup_s=4 --set run.measure_s=12`, three times alternately on an idle machine of 32 cores, `7b4c84e` against `07c0c47`. [The figures](../docs/benchmarks.md#the-cost-of-a-step-today) are bad: 2.4 times the CPU a step, a third of the throughput, and a p99 of 2.5 s where it was 0.18 s. Every run whose last line I saw had every answer right; one run's last line was cut off.

I did not find which fix costs what. The p99 is too large for a constant cost a step, so I suspect a bug. The suspects are the new checks on values, the second commit of a plain send, the gate that now orders turns, and the replacing of stalled workers. `peak` was not run, and later commits changed the checks on values again.
