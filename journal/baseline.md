# The baseline

Commit `521b953`, tagged `baseline`, is the first on which a turn went from request to durable answer through
every part: client, host, three etcd members, local controllers, stand-ins, workers, and a first `aware`.
Later claims of a gain compare against it.

All on real processes. The 32-core machine was shared with other work, at a load of 25 to 90.

| run | machine | result |
|---|---|---|
| `stoker bench smoke`, under `aware`, `sticky` and `blind` (minutes before the tag) | shared | the same answers, no violation |
| `stoker bench peak --scale 0.04 --speed 10 --set load.sessions=20000` | shared, load up to 90 | 900 of 900 turns right, no violation. Slowdown p99 1.30, short steps p99 8.0, overhead 42 / 251 ms |
| the same, minutes before the tag | shared, load about 25 | 898 of 898 right, no violation. Slowdown p99 1.07, short steps 3.5, overhead 14.5 / 60 ms |
| `stoker bench no-op`, with 2 hosts | shared | 9,350 steps/s, 2,740 steps a CPU-second; again, under a profiler, 2,370 |
| `stoker bench no-op`, as it sized itself (11 hosts) | shared | 23,400 steps/s, 1,920 steps a CPU-second |

What it said about where to look: etcd was the largest cost, above the hosts; a host spent 14% of its time
collecting garbage that was not there; and at ten times life's speed, 40 ms of overhead is 0.4 scenario seconds,
which alone breaks the promise on short steps.

What was not yet in it: the lint, type and import checks were not wired into CI, and nothing had run at full size.
`whole-peak-runs.md` and `benchmark.md` have the alternating runs against later code.

## Against the final code

`stoker bench peak --scale 0.04 --speed 7 --seed 99 --set run.drain_s=900`, one run each, side by side on two 8-core VMs. At speed 7 the
runtime's overhead counts seven times, which is why short steps pass 3 here.

| | slowdown p99 | short steps p99 warm | overhead p50 / p99, ms | refusals | turns an hour | wrong, violations |
|---|---|---|---|---|---|---|
| `baseline` | 4.6 | 7.78 | 27 / 196 | 1,418 | 2,254 | 0, 0 |
| final (source as at d358935) | 1.08 | 3.28 | 16.5 / 44 | 0 | 2,974 | 0, 0 |
