# One simulator, and how fast it can be

## The problem

`stoker bench gpu-peak --sim --scale 0.04` plays 1.1 million steps over 5,200 scenario seconds. It took 10 to 35 minutes on one core,
so the policy had been tuned on a quick imitation of the host. That imitation once had a gate which real hosts lacked
([crowds.md](crowds.md)). The target was three minutes, or 163 us a step with the checking of answers.

**The target is missed.** On one busy machine the run went from 27 minutes to between 16 and 18, and on an idle VM it takes over 14.
A second design, which keeps only the cores, takes 5.5 minutes on that VM.

The machines are AMD EPYC VMs with Python 3.11, and their speed varies by 40% from minute to minute. Small gains were therefore
measured by running two commits by turns on one core, and by counting calls, which has no noise:

    python experiments/fast_simulator/window.py 400 500 [--calls] bench gpu-peak --sim --scale 0.04 --out out/w
    taskset -c 0 python experiments/fast_simulator/alternate.py "COMMAND" "COMMAND"

## The roofline

A call of a Python function costs 1 to 1.7 us here, with the work in its body. An empty call in a tight loop costs 0.04. A step passes
through hundreds of different functions, and through the objects of an agent that last ran seconds ago, so little of either is in the
processor's caches. Three minutes therefore allow about 150 calls a step.

| part | calls a step at `0731c29` | now | share of the time now |
|---|---|---|---|
| the policy | 152 | 157 | 17% |
| stand-ins, workload and records | 164 | 99 | 21% |
| the host's core and shell | 85 | 70 | 13% |
| storage, the memory ledger and messages | 63 | 45 | 15% |
| running agents | 73 | 56 | 12% |
| controllers and sandboxes | 52 | 52 | 8% |
| the virtual loop and network, with asyncio and other libraries | 204 | 102 | 11% |
| all | 802 | 591 | |

The shares are from a sampler, over a whole run on `931b5db`. The policy alone makes that many calls, and its decisions were not to change.
No function has over 4% of the time.

## The designs

| design | policy | CPU time on an idle VM, s | on a busy machine, s |
|---|---|---|---|
| The whole stack, at `0731c29` | `aware` | | 1,615 |
| **The whole stack, now** | `aware` | over 840 | 983 and 1,082 |
| The same | `sticky` | 597 | 735, under a sampler |
| Only the cores: no asyncio, storage, replay, leases, clients, text or checks | `aware` | 331 | 377 and 450 |
| The same | `sticky` | 164 | 203 |

Each figure is one run. The idle VM ran three at a time, on `6f75f64`, and the first was stopped after 840 s, at second 5,171 of about 5,200.

    python experiments/fast_simulator/cores.py gpu-peak 0.04

The second design drives the host's core, the controllers, the policy and the engines' schedulers from a plain heap of events.
It was given every advantage: agents are generators, messages take no time, and text is filler. Its figures agree with the first's
(slowdown 1.51 and 2.97 at p50 and p99, against 1.52 and 3.05, and 2,786 turns an hour against 2,788). In it the policy takes 36% of the time
and the engines' schedulers 18%, which is about 180 s on the idle VM. So **the policy and the engines alone take the three minutes**, with no host at all.
The imitation confirms that: it took 141 us a step on `peak`, with the simpler `lane` engine.

The first design is kept. The second is over twice as fast, but it meets the target only under `sticky`, checks no answer, and cannot
restart a host. It also has its own copy of the shells' logic, such as when to commit and what the door does, and that is how the imitation drifted.
Compiling the unchanged source gained nothing ([compiled-simulator.md](compiled-simulator.md)).

For tuning, run many seeds or loads at once, with `--jobs`. A run needs one core and about 1 GB.

## What each change gains

| change | gain |
|---|---|
| The stand-ins' caches, queues and reading of chats ([fast-stand-ins.md](fast-stand-ins.md)) | 18% |
| **Huge pages.** Python's allocator never asks for them, and a miss in address translation is dear in a VM. The heap is now moved onto them every 10 s | 11% (897 to 802 us) |
| **The virtual loop.** Timers wait unsorted in windows of 1/16 s, so the heap holds tens and not thousands, and most cancelled ones never enter it. Handles are built in C. A callback's process is looked up only after a fault. Ended tasks are freed at once, which also leaves the garbage collector less to do | 6 to 8%, and from 0 to 11% in two earlier pairs; 150 to 73 calls |
| The host wakes its committer once a commit, sends `Drops` once a tick, and reads the wall clock once an instant ([host-core.md](host-core.md)) | 21 calls a step in the host's own benchmark |
| The memory ledger reads one key without a range, and checks a single write for nothing | 12 to 7 calls |
| Hosts scan the fleet in fewer passes, and plan shards' moves only when something has changed | 64 idle instances cost 5.1 ms a second with two hosts, from 6.1, and 17.4 ms with eight, from 21.8 |

Alternating three times on an idle VM, the first 480 s (`--seed 9411 --set run.warmup_s=420 --set run.measure_s=60 --set run.drain_s=0 --set 'load.bursts=[]'`) took 106, 95 and 90 s on `0731c29`,
and 66, 66 and 62 s on `30ce702`. That is 31% less. All of them together took a step from 1,068 to 802 us between the run's seconds 400 and 500. Later, when caches are full, the gain is larger.
The loop's changes and huge pages alter no event: the sum of the steps' ending times is equal to the last digit.

Real nodes now use huge pages too, once they hold 200 MB. A host alone in a process went from 233 to 201 us a step
(`benchmarks/host_cost.py peak --sessions 1000`, one pair by turns). A thread does the moving, one page at a time.

## What did not work

| tried | result |
|---|---|
| Storing log batches uncompressed | 3% faster, with 7% more memory. Stored sizes drive folding and quotas, so it is not used |
| A commit every 100 ms, so that steps share their way through the code | 13% faster, and it adds 45 ms to each step |
| Debian's Python, which is built with profile-guided optimisation | 1% |
| Other settings of the garbage collector | Not tried, since it takes 3 s of a whole run |

I expected the messages' encoding and the loop's bookkeeping to be most of the cost. A benchmark's simulation never encoded messages, and the
whole loop was an eighth. I also expected large batches to make up for cold caches, and the 100 ms commit showed that they hardly do.

## Agreement with real processes

Real processes ran at speed 1 and `--scale 0.04`, on two or three cores of a busy machine, with seed 1 and no drain. The window was 200 s after a warm-up of 150,
or 300 s after 200 in the first row. Each cell is simulated / real.

| scenario | slowdown p99 | turns an hour | short steps p99 |
|---|---|---|---|
| `gpu-peak` | 1.62 / 1.59 | 1,164 / 1,128 | 1.22 / 1.28 |
| `gpu-peak`, while real commits were slow | 1.36 / 1.37 | 702 / 666 | **1.20 / 1.60** |
| `gpu-peak`, again on `6f75f64` | 1.36 / 1.35 | 702 / 738 | 1.20 / 1.32 |
| `peak` | 1.01 / 1.01 | 684 / 684 | 1.57 / 1.61 |
| `gpu-prefixes` | 3.44 / 3.40 | 2,808 / 2,790 | **3.12 / 2.65** |
| `gpu-trace` | **29.1 / 23.5** | 1,980 / 1,980 | **17.3 / 15.6** |

A simulated step has 9 ms of overhead at the median and 15 at p99. These real ones had 13 to 18, and 32 to 67, but 24 and 130 in the second row.
The simulator has no slow disks and no shortage of CPU, so its short steps are those of a healthy machine.

Where the fleet is overloaded, a short window is chaotic. Five simulations that differed only in `commit_every_ms`, from 9.8 to 10.2, gave short steps of
2.76 to 3.12 on `gpu-prefixes`. On `gpu-trace`, which `aware` cannot carry, they gave a slowdown of 28 to 34, 1,570 to 2,050 turns an hour and short steps of 17 to 59.
So one such run cannot show agreement within 10%, and the figures in bold **miss** it.

Whole runs of `gpu-peak` on `0731c29`, on three seeds, agree within 1% on slowdown and throughput. Simulated short steps are 5, 10 and **22%** too low, in step with
the real runs' overhead, whose p99 was 47, 74 and 165 ms. [earlier-figures.md](earlier-figures.md) has the other scenarios.

One fault was found on the way. The numbers of simulated hosts and nodes followed the cores that the run could use, so at large scales one seed
gave different results on different machines. A simulation is now laid out as on 32 cores.

## The imitation

`experiments/policy_model` is deleted, and commit `0731c29` has it. Entries whose figures came from it say so.

The policy's tests had loops that played a host's door and gate. Those now run on production hosts, in `tests/policy/test_on_hosts.py`, with the same bounds.
Putting the old fault of the gate back fails one of them. The tests that remain on `tests/policy/rig.py` call the dispatcher and check its answers.
One of those does not carry over: when 1,000 idle sessions ask three times, it admits over 100, and a real host admitted 41 in the same three rounds. I did not trace why.

`benchmarks/control_cost.py` also feeds the dispatcher by itself, to time the controllers with 300,000 pending futures. It reports only costs, and no policy is tuned on it.
