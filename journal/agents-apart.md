# A worker for each tenant's agents, up to 64

## The problem

All tenants' agents shared one worker, so what an agent left in a global could reach another tenant. The manual forbids changing globals, but a library's cache does it too, and nothing can notice that exactly. Only a process for each tenant is sure. [On sandboxes](workers-and-tenants.md), that once took `peak` from 17 to 99 GB.

## What it costs

`benchmarks/tenants_apart.py` runs one host's agents of `peak` on the real executor: 1,000 working sessions of 2,000 tenants, at 750 steps a second. Each cell is the range of three seeds, on three cores of a busy machine. The row of 16 is one run. The host's figure includes the benchmark's own work.

| Tenants kept apart | Workers | Sessions that share | Workers' MB | Host's µs a step | Workers' µs a step | p99 of a step, ms |
|---|---|---|---|---|---|---|
| None, as before | 1 | 100% | 51 | 91 to 92 | 136 to 139 | 5.4 to 6.1 |
| 16 | 17 | 65% | 165 | 115 | 238 | 5.0 |
| **64** | 65 | 38 to 41% | 502 to 505 | 117 to 128 | 334 to 354 | 3.7 to 4.9 |
| All | 319 to 345 | 0% | 2,276 to 2,444 | 137 to 143 | 517 to 575 | 5.2 to 6.7 |

With one tenant it is 88 and 135 µs, as before. A worker costs 7 MB for a small app. Its CPU goes on waking for one entry, with cold caches, where a shared one takes a commit's entries together. I did not split that further.

I had expected a collapse, and there is none: latency does not change. But for `peak`'s eight hosts, keeping everyone apart would add about 18 GB and 2.7 cores to a cluster of 15 GB and 11 cores. The default of 64 adds about 3.6 GB and 1.4 cores there (both are this table multiplied out, and not runs of `peak`).

## The design

A tenant gets a **crew** of its own while a host has fewer than 64. Within a crew, [the earlier rules](agents-in-workers.md) decide which worker a run gets. Further tenants have one crew between them, and never join an owned one. A host's `workers` setting changes the limit, so an operator who has the memory can have it all.

- **The limit counts the tenants that are active on a host,** and not those of the cluster. A cluster with thousands of mostly idle tenants is fully apart.
- **A crew makes room after five idle seconds.** Replacing it at once would fork for every short session. This bounds the forks at 13 a second.
- **The pool now visits only workers that have orders.** It used to visit all of them at each flush and each read. That was changed together with the rest, and not measured by itself.
- **The gateway's agent stays in the common crew,** since it is Stoker's own.

| Rejected | Why |
|---|---|
| Evict a busy tenant's worker, and replay its runs at their next step | With 330 tenants on 64 workers, a large part of all steps would pay for a fork and a replay. Not built |
| Share unless a check sees a global change | It cannot see into libraries, and would cost each step a pass over the globals |
| Always give a tenant with `private_cache` its own | A cluster could set that for every tenant, so the limit would bound nothing |

**Found on the way.** The forker's socket holds about 280 requests. With 345 tenants starting at once, 57 workers failed to start and were tried again half a second later. The host now waits for room.

## What it did to `peak`

`peak` at 0.05 ran on one host, side by side with a commit from before the crews, on a busy machine. Each row is one pair of runs, with the shared worker first.

| Crews whose workers have | All roles, cores | The host and its workers, cores | All roles, MB |
|---|---|---|---|
| An event loop and a watchdog's thread | 1.40, 1.42 | 0.442, 0.518 | 1,981, 2,729 |
| Neither | 1.32, 1.31 | 0.419, 0.470 | 2,076, 2,726 |

Two thirds of the workers' extra CPU was in their watchdogs' threads, which woke with nothing to do. So **a worker now has no event loop and no thread.** It blocks on its socket, and collects garbage only after work. Its host already looks at a worker that is late, so the host sends the signal that interrupts a sleeping step. The workers then took 0.126 cores against the shared one's 0.118, where they had taken 0.178 against 0.128. The smallest fell from 8.6 to 6.9 MB.

**The cost is smaller, and it is not gone.** In three pairs of runs of the whole `peak` on 32 cores, the hosts took 5.6 to 6.6 cores against 4.7 to 5.5, and about 8.0 GB against 5.7. The likely cause is that a commit's entries go to many processes, each with cold caches, and that their answers come back one by one.

**The memory is reference counts.** A fork starts at 0.9 MB, and the smallest agent takes it to 4.6. Of a real worker's 7.2 MB, 2.0 were pages equal to the forker's, and 3.7 differed in at most four cache lines. Python 3.11 has no way to spare those.

| Tried | Result |
|---|---|
| Fill the allocators' holes before forking, so that new objects go to new pages | Nothing |
| Run an agent in the forker first, so that its bytecode is already specialised | 0.9 MB less, in a trial. Not built |

## Why `production-mixed` started 1,473 workers

A framework's first steps are heavy, and each fan-out of such agents started up to four heavy workers for its tenant. They ended after 30 idle seconds, and the next turn started them again. A worker with a framework takes 22 to 31 MB. A fan-out now shares one heavy worker for up to 16 runs. That did little for the count: [a small run](waking-with-little.md#figures) started 115 workers for 121, at half as many steps again. The 206 workers of `production` are not traced. Since each tenant has a crew, the count also grows with the tenants that come and go.

## What is left

Past the limit the bug stands, and is listed. `peak` has hundreds of active tenants on each host, so it pays for 64 crews and still shares a worker among the rest. Keeping them all apart would add over 12 GB, by the first table. With `workers = 1` a host has two workers, and keeps only one tenant apart.
