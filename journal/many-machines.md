# Whole `peak` on 50 machines, through four faults

One run, at commit 999558e, seed 11, speed 1, with mutual TLS. Three machines held only the ledger (4, 4 and 8 cores); 8
hosts had 2 cores each; 2 global controllers, 27 model nodes with their stand-ins and 10 sandbox nodes had one core each; a 51st
machine drove the load. They were VMs in three zones, on a tunnelled network whose least round trip is 3 ms and which uses
the machines' own cores. The window was seconds 800 to 1,800, with 600 s of drain, so the scenario's burst fell outside it.

    stoker remote-bench plan peak --seed 11 --set cluster.hosts=8 --set cluster.sandbox_nodes=10 \
        --set run.warmup_s=800 --set run.measure_s=1000 --set run.drain_s=600 --ledger ... --machines ... --out plan

**The harness calls the run invalid**: the load generator was 0.62 s late at p99. Its times are indicative only.

## What held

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

## What did not

- **Short steps passed 3x during every fault.** The partition took a fifth of a fleet that was already near its capacity, which
  no policy can hide, but the 60 s stall is longer than the cut.
- **A takeover at this size takes about 10 s, not 2.** A host has 1,100 working sessions and some 150,000 entries to read
  and replay. On one busy machine, with later code, it was 9.8 s.
- Overhead was 63 ms at the median before any fault, and 38 ms in a shorter rehearsal on 40 of the same machines.

## 196,872 early starts that were clocks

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

## A storm on one machine

At the same time, whole `peak` on one machine with a load average of 80 collapsed: 328 takeovers in eight minutes, and a twentieth of
the turns. Starvation started it, but the design fed it. A wrongly deposed host came back and was given shards again at once;
each move was a replay; and thousands of polls retried every 20 ms against shards that were recovering, which starved the next
host. Now repeated wrong guesses double the wait, working shards move for balance one at a time and only in calm, and polls wait
at the owner. At a load of 75 to 93 that gave 110 takeovers in the first 206 s, which is still bad; three times more work than cores
is not survivable. At a load of 45, a killed host cost exactly its own 11 takeovers.
