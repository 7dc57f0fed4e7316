# Starved hosts, and clients in an outage

Both are loops in which a reaction to slowness makes more load.

## Hosts that depose each other

A host is taken for dead after 1 s without a beat. On a machine with more work than cores a live host passes that, its shards are
replayed elsewhere, and the replay starves the next host. Whole `peak` at a load average of 80 made 328 takeovers in eight minutes.

The first remedy doubled the wait after each host that was taken for dead and came back. It learnt only from mistakes, and each mistake was
a replay. Once the wait was long enough there were no more mistakes, so after 30 s it fell back to 1 s and the storm began again.

Now a **scare** counts too: a silence that ended by itself after half the present wait, or a gap that long in the host's own beats.
Starvation comes on by degrees, so the wait grows before the first mistake, and scares keep it up for as long as the starvation lasts.
A host that is killed or paused gives no warning, so its shards still move after 1 s. The wait for instances follows the same rule.

    taskset -c CORES stoker bench all-busy --scale 0.1 --speed 3 --seed SEED --set cluster.hosts=6 \
        --set cluster.model_nodes=4 --set cluster.standins=4 --set cluster.sandbox_nodes=2 --set load.ramp_s=150 \
        --set run.warmup_s=200 --set run.measure_s=250 --set run.drain_s=1

That load wants about 12 cores. Each pair ran side by side on one VM. Takeovers are counted from the hosts' logs.

| cores, seed | takeovers, 30b894c | takeovers, after | steps that ran twice, 30b894c | after |
|---|---|---|---|---|
| 3, seed 9 | 134 | 0 | 12,553 | 4 |
| 3, seed 17 | 163 | 0 | 1,873 | 748 |
| 3, seed 18 | 55 | 0 | 0 | 0 |
| 2, seed 7 | 171 | 9 | 4,117 | 125 |
| 1, seed 8 | 2 | 0 | 317 | 362 |

No run broke a promise, and most are invalid as benchmarks, since the stand-ins starved too. The later commit has other savings of CPU, so
some of the gain is theirs. On one core even the old code's observers were too slow to count a silence. The wait stops at 8 s, and a
loop that stops for longer is still deposed. Real failovers are no slower: `benchmarks/fault_pauses.py OUT --seeds 21` gave 1.24 s for a killed
host, 0.99 s for a paused one and 1.28 s for an isolated one.

I considered two other signals, and built neither. A ping on the hosts' own connection shows that a process lives, not that it can
commit. A wait in proportion to the cost of the replay would slow every real failover.

## A host that comes back

In whole `peak` a killed host returned, and each of the other three gave it a shard in the same moment. "One at a time" had been a
rule for each giver, so the newcomer replayed three large shards together, and all their sessions waited for the last. Now every host works
out the same `next_giver` from the ledger's view, and nobody gives while any beat says that a replay is under way
(`tests/host/test_balance.py`). Staggered timers would have done the same only while beats were on time.

## Clients in an outage

When the ledger has no majority, every waiting request fails and tries again. Each did so about three times a second, so 8,000 of them
asked for over 20,000 requests a second, of hosts that were about to need their CPU. This is the likely reason why the load generator
was late in the first run on 50 machines.

A client's retries now wait in one line, which lets 200 go each second, and two more for each that succeeds. On a virtual clock 5,000
requests make under 10,000 tries in a 20 s outage, and all are served within 1 s of its end (`tests/client/test_failover.py`).

**That alone did not help.** With 5,000 sessions and the ledger killed, two generators still used 95% of a core each, and the run was
invalid (0.81 s late). Hosts closed the connection after every 503, so each of the 400 retries a second was a TLS handshake, at about 5 ms
a side. They now close one in ten, and the client keeps idle sockets for 55 s in place of 15.

## Absent is not starved

The doubled wait had two faults, which the audit and a new test found.

**Any host that came back was a scare.** After three hosts had each been paused and cut off for 3 s, the next takeover took 6 to 8 s, and `stoker start` gave up after 5.
Nothing was starved. So a host now says in its beat whether it is **strained**: two of its recent beats were late by less than the wait, three were late in quick succession, or it computed through a late one.
A pause or a cut makes one long gap and uses no CPU.

| A silent host | Its wait | Its return |
|---|---|---|
| was strained or replaying, or two other hosts are strained | the doubled one | is a scare |
| was prompt | 1 s | counts for nothing |
| has a port that refuses | 1 s | is a new incarnation |

A wait for each host by its own scares alone was the other candidate. It still gives 8 s to a host that is paused
four times, and none to the next host that a replay starves. The price of the rule is that a machine which freezes whole now and then, with no CPU used, loses its shards each time.

**The wait fell back during steady starvation.** At 8 s, stalls of 3 s were no scares, so after 30 s the old ones expired faster than new ones came. A simulated host that stalled ever longer, up to 3 s,
lost its shards within 40 s under the old rule too. The wait now stays at 1.5 times the longest silence that it has lately sat out.

A starved host can still take 8 s, so commands now try for 20 s once any host has answered. `tests/host/test_patience.py` has each case.

The first versions were worse on starved cores. Each row is one pair of the command above, side by side on two cores each of a busy machine. The control is the release's rule: the commit before the change in the
first two rows, and then the same code with everyone taken for strained. The control alone ranges from 71 to 10,492 repeats, so only the run of five losses means much.

| Version | seed | takeovers, control | after | steps that ran twice, control | after |
|---|---|---|---|---|---|
| Three late beats or CPU, for hosts and instance nodes | 7 | 1 | 4 | 4,915 | 12,081 |
| | 9 | 1 | 2 | 2,966 | 7,165 |
| and patience for all while two are strained | 9 | 1 | 1 | 10,492 | 16,577 |
| | 7 | 0 | 2 | 71 | 15,179 |
| and only for hosts | 7 | 2 | 5 | 5,793 | 10,814 |
| **and two near misses count as strain** | 9 | 1 | 1 | 6,818 | 6,021 |

The last is one pair, and an observer's own strain still gave patience in it. Instance nodes keep the old rule: a host cannot see whether one computed through a gap, and waiting for one delays steps but fails nothing.
