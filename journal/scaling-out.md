# Scaling out, and the whole of `all-busy`

Both ran through `stoker remote-bench` on 8-core AMD EPYC VMs, with mutual TLS, at commit 61efedb. The VMs'
network is tunnelled, which took about one core of each under load.

## Adding hosts and ledger clusters

The target is 80% of linear throughput from 1 to 8 times. A unit is one machine with two hosts, a three-member
ledger cluster, a sandbox node, a model node and 256 sessions of `no-op`. Traffic crosses between units. For N
units on the machines `M`, with each named three times in `L`:

```console
$ stoker remote-bench plan no-op --ledger L --machines M --out plan --set cluster.globals=1 \
    --set load.sessions=$((256*N)) --set models.instances=$((4*N)) --set sandboxes.instances=$((4*N)) \
    --set cluster.hosts=$((2*N)) --set cluster.ledgers=$N --set cluster.sandbox_nodes=$N \
    --set cluster.model_nodes=$N --set cluster.generators=$(((N+1)/2))
```

| units | steps/s, two runs | of linear, on the means | steps per CPU-s |
|---|---|---|---|
| 1 | 12,930 and 11,589 | | 3,645 and 3,253 |
| 2 | 23,789 and 21,999 | 93% | 3,377 and 3,167 |
| 4 | 43,744 and 43,761 | 89% | 3,077 and 3,102 |
| 8 | 80,133 and 83,118 | 83% | 2,692 and 2,829 |

The target is met on the means, narrowly: the worse run at 8 against the better at 1 is 77%. Every answer was
right. Just before these runs, each host was made to prefer the shards of one ledger cluster; otherwise every host
commits to every cluster, in commits an Nth of the size. That earlier placement was not measured.

## The whole of `all-busy`: missed

Eight machines held 16 hosts, 4 ledger clusters, 16 model nodes with their stand-ins, and 8 sandbox nodes. The
run was shortened to a 300 s ramp and a window from 420 to 540 s, with no drain. It was run once, and **it is
invalid**: the load generator was 2 s late at p99.

| | target | seen |
|---|---|---|
| pending futures | over 300,000 | 350,060 |
| `short_steps.p99` | 3 | 7.8 |
| `overhead_ms.p99` | 100 | 19,759; about 900 in the last 40 s |
| longest pause | 100 ms | 5.3 s |

It made 19,500 steps a second on 32 cores and 50 GB. All 9,196 finished turns were right, and no step ran twice
through 104 takeovers. What gave way:

1. **The full garbage collection.** A host with 2,500 working sessions reached the threshold for one by live
   growth alone. Seven hosts stopped for 3.0 to 4.5 s within half a minute, to free next to nothing. Each was
   taken for dead, and 3.4 million entries were replayed.
2. **CPU.** The machines were over 90% busy, and starved hosts were deposed even before the collections. A step
   cost its host 0.72 ms, against 0.16 in `no-op`. This size needs about half as many machines again.
3. **The load generator**, probably from thousands of TLS handshakes after each takeover. That is a guess.

## A false `early_start`

Three of these nine runs reported early starts: 113, 21 and 4. Machines work on after a run has ended, and the
driver takes its last copy of each at a different moment, so it could hold a start without the delivery before it.
The records of `all-busy` confirm that: all 4 starts came at least 12.7 s after the run's end, and their
deliveries had not been copied. The other two runs' records were already deleted, so for them it is inferred.
Remote starts after the run's end are now left out.

The same reports showed that the clocks could be bounded only to about 220 ms, which blinded the checker to
anything quicker. Records are now corrected by offsets read every 10 s. That correction has run on loopback only.
