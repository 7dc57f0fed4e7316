# Agents run in workers

## The problem

Agents ran on the host's loop [until they were found heavy](agent-workers.md). One call into C that ignores signals, or a segmentation fault, cannot be found in time. It stalled or ended
the host, and then each host that took the session over. Only another process protects against that. Running every agent in a worker had been rejected on a microbenchmark, so this time
it was built properly and measured on real processes.

## Four designs

| | where agents run |
|---|---|
| loop | On the host's loop, until found heavy. This was the default |
| a worker for each tenant | Always in workers. `experiments/agent_workers/worker_for_each_tenant.patch` |
| **one shared worker** | Always in workers. Tenants share one until their own agent holds it up. Chosen |
| earned | As the last, but a busy host runs agents with a long clean record on its loop. This is `trust_agents = true` |

The command is `stoker bench peak --scale 0.1 --speed 3 --seed SEED --set run.warmup_s=270 --set run.measure_s=90 --set run.drain_s=0 --set 'load.bursts=[]'`. In each group the designs ran side by side,
on eight cores each of one 32-core VM, with seeds 7301, 7302 and 7303 in that order. Compare only within a group: the code around them changed, and in the last groups the VM itself waited for its cores.
The hosts' cores include their workers.

| group | design | hosts' cores | all cores | overhead p50, ms | overhead p99, ms | short steps | memory, GB |
|---|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 0.84, 0.89, 0.87 | 3.2, 3.3, 3.2 | 9.6, 9.6, 10.2 | 22, 22, 55 | 1.72, 1.69, 1.80 | 2.7, 3.0, 2.9 |
| 1 | loop | 0.96, 1.07, 1.00 | 3.2, 3.5, 3.2 | 10.4, 11.8, 10.2 | 26, 37, 24 | 1.78, 1.78, 1.76 | 2.8, 3.2, 2.9 |
| 1 | a worker for each tenant | **1.89, 1.95, 1.86** | 4.4, 4.5, 4.3 | 11.1, 10.7, 10.1 | 56, 25, 24 | 1.93, 1.73, 1.72 | 3.5, 3.8, 3.5 |
| 2 | 0.3.0 | 0.91, 0.87 | 3.3, 3.2 | 14.3, 9.9 | 33, 22 | 1.91, 1.70 | 2.8, 3.1 |
| 2 | loop | 1.10, 1.08 | 3.5, 3.5 | 15.1, 13.1 | 38, 214 | 1.93, 2.40 | 2.9, 3.2 |
| 2 | one shared worker, twice a seed | **1.51, 1.48, 1.41, 1.37** | 4.1, 4.1, 4.0, 3.8 | 16.8, 14.7, 11.0, 10.7 | 64, 60, 26, 37 | 2.05, 2.01, 1.74, 1.75 | 3.0, 2.9, 3.3, 3.2 |
| 3 | 0.3.0 | 0.86, 0.98, 0.95 | 3.1, 3.5, 3.4 | 21.8, 15.5, 16.1 | 62, 35, 70 | 2.28, 1.90, 2.00 | 2.9, 3.2, 2.9 |
| 3 | loop | 0.97, 1.09, 1.03 | 3.3, 3.7, 3.4 | 20.8, 18.4, 13.9 | 62, 59, 32 | 2.17, 2.06, 1.87 | 3.0, 3.3, 3.0 |
| 3 | one shared worker | **1.35, 1.47, 1.45** | 3.8, 4.1, 4.0 | 20.2, 15.7, 13.7 | 58, 35, 30 | 2.15, 1.95, 1.89 | 3.1, 3.3, 3.0 |
| 3 | earned, 200 steps a tenant | 1.18, 1.23, 1.20 | 3.6, 3.7, 3.6 | 23.3, 16.3, 14.3 | 63, 38, 32 | 2.23, 1.96, 1.88 | 3.1, 3.4, 3.1 |
| 4 | 0.3.0 | 0.91, 0.97 | 3.3, 3.4 | 15.7, 17.7 | 41, 48 | 1.98, 2.07 | 2.8, 3.2 |
| 4 | loop | 1.00, 1.09 | 3.4, 3.6 | 15.5, 21.8 | 37, 124 | 1.97, 2.48 | 2.9, 3.3 |
| 4 | earned, 20 steps a tenant, twice a seed | 1.09, 1.05, 1.09, 1.09 | 3.6, 3.4, 3.6, 3.5 | 17.7, 15.3, 17.2, 16.8 | 93, 82, 40, 45 | 2.23, 2.06, 2.01, 2.01 | 3.0, 3.0, 3.4, 3.4 |

The p99 has outliers in every design, and these runs cannot rank them by it. CPU is steady. Always using workers costs a host half as much again as 0.3.0, and the cluster a fifth more. Earned trust costs
about as much as the loop did, which is still 13 to 20% more than 0.3.0. **No design is as cheap as 0.3.0.**

I expected one shared worker to be nearly free, since it takes the agents' own time off the loop. But a commit brings only a few steps. In a profile of the worker, agents' steps and reports were under a quarter
of its samples, and most of the rest was waking, reading and writing. The host pays a write and a wake-up too, about as much as it saves. With a worker for each of `peak`'s many tenants (32 workers at most), each step pays
for that alone, in cold caches.

## Steps that take no time

`stoker bench no-op --set run.measure_s=12 --set run.drain_s=5`, and the same with `--set load.sessions=1`, on four cores of a busy machine, one run each:

| | steps a second | hosts' cores | one session: overhead p50, p99, ms | its hosts' cores |
|---|---|---|---|---|
| 0.3.0 | 10,925 | 1.38 | 9.1, 30 | 0.30 |
| loop | 8,621 | 1.56 | 11.6, 27 | 0.39 |
| one shared worker | 9,188 | 1.96 | 8.9, 20 | 0.43 |

## Why one shared worker

I first made earned trust the default, for its CPU. A probe then got a trusted agent to end a host after ten seconds of load (see below). Faults that depend on the input are the usual kind, so on a busy cluster the old exception
would have stayed. Always using workers removes it, its latency could not be told from the others', and no design matches 0.3.0's CPU anyway.

## What `trust_agents` trusts

A run goes on the loop only if all of these hold. The thresholds are guesses, except the tenant's: at 200 steps, `peak`'s many small tenants kept the worker awake.

- The host has had a second with 100 steps in the last minute. Below that, workers cost little, so a quiet cluster is always isolated.
- That version of the agent has taken 1,000 steps in workers on this host. At most 50 of one run count.
- The tenant has taken 20, and has had no incident for a minute, or for an hour after a severe one.
- Its session has not just been taken over.

The last rule replaces a verdict shared through the cluster. The step that ended a host is at the end of its journal, so the next host meets it in a worker. A restarted host trusts nothing, so the crash file is gone too.

Runs last for minutes, so those that began in a worker have to come back. One with a short journal is replayed on the loop in one piece, into the very chats and objects that the core holds. If that replay differs, it is undone.

**What it risks:** a rare input can still make a trusted agent stall or end one busy host. An independent probe did so after 9,000 harmless steps. A fault cost another tenant 3.1 times its usual turn, and an endless call delayed 7 of its 54 turns,
by up to 17 s.

## A stalled worker

The host reads a worker's shared memory every 10 ms while an answer is overdue, and charges a step for CPU time and for sleep, but not for waiting for a core. After 30 ms, the runs that have work move to a new worker, which takes 14 ms
to fork and answer. Runs at rest stay, so a short stall costs few replays. The step itself is never cut off before its limit of 5 s. That one rule covers loops, sleeps, imports and calls into C, and leaves no table half filled.
A worker that dies is noticed by its socket. Its other runs are replayed when they next have work, and the run that it died in is tried twice more in a heavy worker, and then parks.

`python benchmarks/noisy_clients.py --seconds 6 CASE` on four cores of a busy machine gave another tenant these p99s, in ms. Its usual was 89 to 134. Each is one run, and no host was deposed.

| heavy and doubtful workers have | 200 sessions with 10 ms steps | 50 with 200 ms steps |
|---|---|---|
| a lower priority | 396 (3.3x) | 357 (3.4x) |
| `SCHED_IDLE` | 253 (2.7x) | 227 (2.4x) |
| **a lower priority, and half of the cores** | 233 (2.6x), 247 (2.6x), 305 (2.3x), **312 (3.1x)** | 186 (2.1x), 221 (2.3x), 216 (1.7x), 179 (2.0x) |

I chose the cores because `SCHED_IDLE` would all but stop heavy agents on a full machine. Twenty sessions that fault gave 145 (1.6x). Twenty in endless calls gave 267 (2.9x), and 189 (1.8x) once the stalled worker
was also kept to those cores. Twelve with 15 MB results gave 285 and 244 (2.8x, 2.7x), since the connection now [copies no large value](large-values.md). A fan-out of 20 x 9,999 gave 338, 414, 319 and, with stalls
noticed sooner, 280 and 261 (2.8x, **3.1x**). On the loop it gave 315. Its slow turns are all in the first quarter second.

## Losing a full worker

All tenants share one worker, so one crash or endless call makes every working run in it replay. `python -m experiments.agent_workers.crash crash` (or `stick`) has 500 working runs of 60 entries and 3,000 resting ones,
at 850 steps a second, which is about one host of `peak --scale 0.1 --speed 3`. These are other tenants' waits for a step, in ms, on four cores, one run each. They are usually under 10.

| | after a crash: p99, longest | after an endless call |
|---|---|---|
| all replay at once, in one new worker | 2,824, 2,968 | no step ended in 2 s |
| **paced, shortest first, in up to eight workers (three here)** | 671, 841 | 853, 1,071 |

Replays that share a worker fairly all end late. Pacing also means that a short stall moves few runs. **On a busy host this is still a pause of up to a second for the other tenants' working sessions**, once for each guilty tenant,
which is then kept apart for an hour. The replays need about 3 s of CPU, so only more cores or fewer runs in a worker can shorten it, and more workers cost wake-ups at every commit. Starting those 3,500 runs moved none,
and no run of `peak` started a worker that it did not need.

## No second copy of chats

A worker blanks each message once the host has been sent it, and keeps the digests. A reply is never sent back: the host appends the entry's own bytes. If an agent then reads or copies its chat, the step is abandoned,
and the run is replayed with its messages kept, as are that agent's later runs. Fetching them in the middle of a step would have needed the host's copy to be up to date, which it is not while reports are on their way.

## The process that forks workers

If it dies, its successor reads the app from disk. With every agent in a worker, an edit made meanwhile gave live sessions other answers under the same version. The successor now reports a digest of its files' names, sizes and times.
If that differs, the host ends and says why, and the other hosts take its sessions.

An import inside a function had the same fault, with no process lost: each new worker read the file again. Workers now note the source of each such module in a file in memory that their host keeps, and compile that source
if the file on disk differs. Compiled extensions and deleted files are not covered. Importing such modules in the forking process would cover them, but would run unproven code where a crash ends every worker.

## The step on the loop

`python benchmarks/host_cost.py peak --sessions 200 --steps 30000`, by turns on one core, one run each:

| | a step, µs |
|---|---|
| before | 146.0 |
| a chat's or object's call starts at once if nothing is before it, and `get_debug` is no Python function | 139.6 |
| also, all agents' code first and then the core's handling of it (`experiments/agent_workers/separate_passes.patch`) | 142.6 |

So separate passes gain nothing, and were dropped. No function of the executor or the agents' loop has over 2% of a profile. Together they have about a quarter of it. I did not try longer slices: a commit's few steps
already fit in one.

The whole host is still dearer than 0.3.0's in this benchmark. With `--sessions 400 --steps 40000`, by turns on one core, a step took 212 and 229 µs against 171 and 195, and a replayed entry 85 and 82 against 63 and 64.

## The final code against 0.3.0, at full length

`stoker bench peak --scale 0.1 --speed 3 --set run.drain_s=1200`, on five 8-core VMs. Each ran 0.3.0 and then `7f22cbf` on one seed, so each cell is old / new. Every run was valid, and every answer right.

| seed | slowdown p99 | short steps | overhead p50, ms | overhead p99, ms | cores | memory, GB |
|---|---|---|---|---|---|---|
| 9375 | 1.050 / 1.053 | 2.59 / 2.69 | 24 / 26 | 98 / 116 | 4.17 / 4.70 | 4.6 / 4.8 |
| 9376 | 1.029 / 1.037 | 1.96 / 2.21 | 14 / 19 | 31 / 59 | 4.04 / 4.72 | 4.2 / 4.6 |
| 9377 | 1.034 / 1.041 | 2.18 / 2.42 | 17 / 24 | 53 / 68 | 4.03 / 4.79 | 4.4 / 4.6 |
| 9378 | 1.032 / 1.048 | 2.03 / 2.51 | 15 / 24 | 40 / 91 | 4.06 / 4.68 | 4.4 / 4.8 |
| 9379 | 1.043 / 1.034 | 2.51 / 2.17 | 24 / 18 | 85 / 53 | 4.11 / 4.75 | 4.4 / 4.5 |

So the aim of no worse figures is missed. The runtime takes 16% more CPU, and on a nearly full VM that shows in short steps. The VMs' speed drifts, which is probably why one pair went the other way.

## `trust_agents` is deleted

It saved about a quarter of a host's CPU, but one input could end the host, and every run had to be able to move in both directions. It also
needed the watchdog to guess from bytecode whether a step was filling a shared table. `experiments/agent_workers/agents_on_the_loop.patch`
keeps the code, for reading. The simulator still runs agents in its own process, with `LocalExecutor`.

Two faults of the workers were mended with it. A run counted only losses of one kind in a row, so alternating kinds never parked it in 1,000
tries. It now counts each kind. And a worker that had no room for its thread looked like a failure of its own, so three parked sound sessions.
It now exits with a code that the forker reports as a lack of room.
