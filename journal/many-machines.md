# `peak` on several machines, through four faults

The aim was the whole of `peak` on 50 machines. **No run has done that validly.** The first had 50 machines and was invalid. The second is
valid, on the final code and at full load, but no more than six machines could be had for it. Both had a shortened window, which left out the burst.

## Six machines, at 98a9629

Seed 42, speed 1, 40,000 sessions, with mutual TLS and stand-in model servers. Three 4-core VMs held only the ledger. One held a host, and
was destroyed. One held a host and a fifth of the instances, and was cut off. An 8-core VM held the rest and the load, and was about 85% busy,
so these times are not the best that the code can do.

    stoker remote-bench plan peak --seed 42 --set cluster.hosts=5 --set cluster.model_nodes=5 --set cluster.sandbox_nodes=5 \
        --set cluster.generators=6 --set run.warmup_s=800 --set run.measure_s=900 --set run.drain_s=240 \
        --ledger ... --machines ... --out plan
    stoker remote-bench report out --faults faults.json

The generator was 4 ms late at p99, and the clocks agreed within 8 ms. All 21,934 finished turns were right, and no promise from 1 to 4 was
broken in 10.4 million steps; 4,608 turns were still running at the end. There were six takeovers, which are the shards of the two hosts that
were hit. The ledger restarted with no operator.

| period, with the next 15 s | short steps p99 | overhead p50 / p99, ms | longest stall, s | slowdown p99 of the turns then at work |
|---|---|---|---|---|
| no fault, 55 s | 1.78 | 30 / 70 | 2.7 | 1.37 |
| 2 ms more on every round trip, 55 s | 1.85 | 38 / 79 | 3.3 | 1.44 |
| no fault, 42 s | 1.78 | 31 / 106 | 3.5 | 1.50 |
| the ledger's leader loses power, 30 s | 2.03 | 33 / 331 | 2.7 | 1.56 |
| a host is destroyed, 30 s | 2.85 | 45 / 12,126 | 17.3 | 1.62 |
| a host and a fifth of the instances are cut off, 40 s | **7.75** | 63 / 28,436 | 27.6 | 1.63 |
| the whole ledger loses power, and has no majority for 38 s | **14.4** | 121 / 95,584 | 5.3 | 1.63 |
| the same, leaving out only the 23 s without power | 130 | 17,155 / 222,269 | 20.1 | 1.63 |
| the whole window | 2.61 | | 27.6 | 1.48 |

A turn lasts minutes, so the last column mixes the faults: the slow turns of the first row lived through the later ones. The overhead's tail includes the lost
first attempts of the 29,741 steps that ran twice, most of them stateful calls killed when the leases lapsed.

Two more milliseconds cost about 7.5 ms a step at the median. That is the three round trips of a step: to its instance, to the ledger's leader, and to a follower.
The leader's loss stopped deliveries for 0.7 s.

### What still misses

- **Short steps pass 3x in the partition, and after the ledger's return.** The first takes a fifth of a fleet that is near its capacity, and its
  contexts must be prefilled again. After the second, every agent wakes at once and every workspace is restored.
- **The ledger needs 15 s after its power returns**, with 2.4 GB of data. The contract leaves out time with no majority, and both readings are above. The
  first run's 257x left out only the time without power, so it compares with 130.
- **A takeover stalled some sessions for 17 s.** The host had 1,700 working sessions in three shards, and its heirs were short of CPU.
- Hosts paused for up to 494 ms during the faults.

### The runs that led here

| run | found |
|---|---|
| `all-busy --scale 0.125` with 4 bytes a token on three VMs, at ad911a7; the ledger killed for 20 s | **Invalid**: the generator was 0.81 s late, for the reason in `starved-hosts.md`. Each etcd then worked for 15 s on 1.6 GB before it served. Longest stall 40.8 s, the outage included |
| the same at scale 0.08 on one VM, at 98a9629 | Valid: the generator was 3 ms late. Short steps 11.5 around the fault, longest stall 6.0 s |
| `peak --scale 0.04 --seed 11 --sim`, with a fifth split off for 40 s (simulated) | A stall of 42.1 s, and short steps of 12.9 |

**A wrong guess.** The steps in those stalls had all "waited", and I read that as a wait for a prefill lane. Offering them to peers
changed nothing: 44.8 s. The record adds the gate's wait to the queue's, and it was the gate, which shut when the fleet shrank and held turns at their start. Without
a gate the stall was 8.3 s. It now stays open for 90 s after a fleet that was coping loses instances. I have not traced the 27.6 s above.

## Fifty machines, at 999558e

One run, at commit 999558e, seed 11, speed 1, with mutual TLS. Three machines held only the ledger (4, 4 and 8 cores); 8
hosts had 2 cores each; 2 global controllers, 27 model nodes with their stand-ins and 10 sandbox nodes had one core each; a 51st
machine drove the load. They were VMs in three zones, on a tunnelled network whose least round trip is 3 ms and which uses
the machines' own cores. The window was seconds 800 to 1,800, with 600 s of drain, so the scenario's burst fell outside it.

    stoker remote-bench plan peak --seed 11 --set cluster.hosts=8 --set cluster.sandbox_nodes=10 \
        --set run.warmup_s=800 --set run.measure_s=1000 --set run.drain_s=600 --ledger ... --machines ... --out plan

**The harness calls the run invalid**: the load generator was 0.62 s late at p99. Its times are indicative only.

### What held

27,338 measured turns finished, all with the right answer; 939 were still running when the shortened drain ended. There were
12.4 million steps, 60 takeovers and 1,707 revocations, and no lost value, second value, double delivery, second holder or
refusal of an admitted session. After the power of the whole ledger was cut, it restarted and every session went on with no
operator. Answers stopped for about 48 s, of which 21 were the cut itself.

| period | short steps p99 | overhead p50 / p99, ms | longest stall, s | slowdown p99 of the turns then at work |
|---|---|---|---|---|
| no fault, 60 s | 2.35 | 63 / 204 | 3.7 | 1.49 |
| zones 5 ms apart in place of 3, 90 s | 2.41 | 67 / 208 | 3.7 | 1.57 |
| the ledger's leader loses power, 30 s | 3.61 | 121 / 1,194 | 2.8 | 1.66 |
| a host is destroyed, the next 30 s | 4.81 | 127 / 1,688 | 12.3 | 1.69 |
| 10 machines are cut off (2 hosts, 6 model nodes, 2 sandbox nodes), 40 s | 17.9 | 217 / 34,744 | 59.8 | 1.71 |
| the whole ledger loses power, 21 s | 257 | 30,173 / 283,230 | 59.6 | 1.72 |
| the whole window | 5.02 | 93 / 11,508 | 59.8 | 1.57 |

A turn lasts minutes, so the last column mixes the faults: the slow turns of the first row lived through all of them.
My reading, not checked turn by turn, is that they are long test runs that were started again. Losing the ledger ends every
lease, and so kills every running stateful call; 30,164 steps ran twice.

Two more milliseconds between zones cost about 4 ms a step, which is a commit and a dispatch. That is small beside this
network's noise.

### What did not

- **Short steps passed 3x during every fault.** The partition took a fifth of a fleet that was already near its capacity, which
  no policy can hide, but the 60 s stall is longer than the cut.
- **A takeover at this size takes about 10 s, not 2.** A host has 1,100 working sessions and some 150,000 entries to read
  and replay. On one busy machine, with later code, it was 9.8 s.
- Overhead was 63 ms at the median before any fault, and 38 ms in a shorter rehearsal on 40 of the same machines.

### 196,872 early starts that were clocks

The checker reported them, so I looked before believing anything else in the run. This driver measured each clock's offset once, and allowed 135 ms.

| seconds | 0 | 400 | 800 | 1,200 | 1,600 | 2,000 | 2,200 |
|---|---|---|---|---|---|---|---|
| most that a start preceded its dependency's delivery, ms | 115 | 127 | 139 | 151 | 165 | 177 | 184 |
| pairs over 135 ms, in the next 200 s | 0 | 0 | 296 | 10,206 | 32,628 | 46,404 | 50,396 |

That is a straight line at 30 parts in a million, on two hosts only, and it ignores the faults. To check it with no clock at all,
I added, for each pair of an instance's machine and a host in each 20 s, the least time from a step's end to its delivery and the
least time from a delivery to the next start. The offset cancels, and a start that beat its delivery by more than a commit would
make the sum negative. It was positive in all 32,822 cases, and at least 5 ms. Another 319 starts had lost their deliveries with the
destroyed host's last half second of records. The driver now corrects offsets every 10 s; this run predates that.
