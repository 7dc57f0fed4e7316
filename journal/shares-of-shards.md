# Shares of shards

## The problem

In [the run of ten cells](ten-cells.md), a few starved machines set the p99. One host went from 26 shards to 14, 21, 29, 14 and 19, while its neighbours had room.

I expected to find code that sheds shards badly, and found none. On three hosts, a starved one went from 26 shards to 0 and back to 14. It had missed its heartbeats, the others had taken its shards, and balancing then owed it an equal share again. The large run's host probably did the same. A host that is less starved keeps all 26.

## The rule

A host's *lag* is how late its timers ring, as a mean over a second. One that lags while most others do not halves its *weight*, and doubles it after keeping up for 30 s. Shards go by weight. [The manual](../docs/architecture.md#shares-of-shards) has the numbers.

Hosts that were 40% busy lagged by about 1 ms, and one beside a busy loop by 110 to 270 ms, so the threshold of 10 ms needed no tuning here. The kernel's count of time in the run queue would be a purer signal. I did not build on it, since it misses a VM's stolen time and a slow processor.

Weight and lag are two more fields of the heartbeat. Heads, fencing and the wait for a silent host are as they were. While any live host has no weight, shares are equal, or two hosts could each leave a shard for the other.

## Results

`benchmarks/slow_hosts.py` plays 1,100 steps a second on three hosts, with a core and 26 shards each, and puts busy loops beside some. The window is 25 s, and begins 40 s after the loops do. So **it shows the settled state, and leaves out the seconds in which the shards move.** Moves count from the start of the loops. Each row is one pair of runs, on a shared VM that was busy with other work. Equal shares are commit `45eb0854`, and weights `0755d7e1`.

| Starved | Short steps p99: equal | by weight | Overhead p99, ms: equal | by weight | Moves: equal | by weight | Its shards: equal | by weight |
|---|---|---|---|---|---|---|---|---|
| None | 2.23 | 2.30 | 172 | 151 | 0 | 0 | | |
| One, by a loop | 4.14 | 2.08 | 635 | 166 | 0 | 21 | 26 | 5 |
| One, by three loops | 23.7 | 2.24 | 5,282 | 202 | 40 | 34 | 14 | 1 |
| All, by a loop each | 9.42 | **34.3** | 1,445 | **6,132** | 0 | 0 | | |

With three loops, another seed gave 2.09 and 85 ms by weight. No run on this page broke a promise.

**With all hosts starved, the run by weight was worse, but that did not repeat.** No shard had moved after 35 s, and its hosts gave no later reading within the window. No weight changed in any such run. The copies that I timed by weight also wrote each lag to a file, once a second, and the controls did not. A repeat with equal shares gave 16 and 2,453 ms. An earlier version by weight gave 19.6 and 2,656 ms on another seed.

Four more pairs then ran at the same time as each other, two pairs at once, with no logging and no other work (`--starved 3 --loops 1 --measure-s 25`, seeds 11 to 14). The hosts were further behind than before, and the two versions were alike. Short steps were 89, 79, 92 and 95 with equal shares, and 89, 82, 91 and 99 by weight. Steps a second were 607, 611, 586 and 559, against 613, 608, 592 and 579.

In one run the loop stopped after 100 s. The host had gone down to 3 shards without ever taking one back. It had 5 again 39 s later, 9 after 69 s and 16 after 104 s. The run ended before its last doubling.

Three more runs shared all their cores with another test by mistake, and are invalid. Two had every host starved: short steps were 115 with equal shares and 184 by weight, and neither had moved a shard when its hosts last answered. The third shows a limit. **When starvation jumps from host to host, the shards follow it.** That run made 108 moves in four minutes, takeovers included, and a host with no loop beside it halved its weight twice. It has no control.

## The designs

These single runs had three loops, and a window that began after 25 s.

| Design | Down to its least share after | Short steps | Overhead p99, ms |
|---|---|---|---|
| Equal shares | | 21.1 | 3,459 |
| Halve, down to 1/16, at the pace of balancing | 42 s | 5.68 | 1,153 |
| Drop to 1/16 at once, at that pace | 39 s | 10.2 | 1,789 |
| **Halve, down to 1/64, at the pace of a drain** | 25 s | 2.31 | 215 |

Dropping at once gained nothing, because the hand-over was the limit. Balancing waits for calm, and longer while a host is overloaded. Halving also finds a share that fits: beside one loop the host settled at 9 shards, with short steps of 2.02 against 3.43. In the last row the host was taken for dead early, which moved its shards for it. So the table cannot say what the pace and the lower floor each gain.

Four more parts each stop one kind of needless move. I found them by thinking, and measured them only on the virtual clock, in `tests/host/test_weights.py`.

| Part | Without it |
|---|---|
| Each failed return doubles the wait, up to 8 minutes | A host with a hard CPU limit would retry every 35 s. It now does so at most 11 times in its first hour |
| A host compares itself only with those of at least its weight | One that is prompt because it is idle would count as room |
| A host cuts its weight only once it is down to its share | A survivor that lags from having every shard would give a newcomer over half |
| A slow host keeps one shard, that of its busiest session | A session that slows any host would be passed around |

## What is left

- A host that is starved hard and suddenly is still taken for dead first. It then gets back only a shard or a few.
- If half of the other hosts lag too, nothing moves, though some may have room.
- A starved host still forwards the requests of the clients that connect to it.
- A restart forgets the weight.
- None of this has run on many machines, and I did not run it under the whole of `peak`, where healthy hosts lag more.

## The longest wait in a drain

A drain under `peak` made one agent wait 4.4 s, and **I did not find out why**. I suspected a lost message, since a busy host asks the nodes for their steps only every 3 s. But in three simulated drains of `peak --scale 0.06` with that period, the longest overhead was 0.05 s. Work takes no time there, so a slow replay is still possible. So is [time at the old host's gate](takeovers-at-peak.md), which the report counts as overhead. The same simulated runs had waits for capacity of up to 6 s.

All three guesses were wrong. [The wait belonged to the next fault](faults-at-peak.md).

## A saturated host in a large cell

In a cell of 60 hosts that were each 80% busy, one had 110 shards where its share was 68. It made one commit a second for six minutes, and gave nothing away. With 2.5% of the steps, it took the cell's short steps from 3.5 to over 10. By the code, three rules held it:

| Rule | Now |
|---|---|
| A host is slow only while the others lag by under 10 ms | Also if there are eight others or more, since each gets little of its work |
| A host with more than its share does not ask for less | That stays, but it no longer waits its turn to give the surplus |
| Balancing waits for a second in which no host of the cell moves a shard | For at most 30 s. So large a cell is seldom calm |

Each has a test on the virtual clock.

## A move begins a lease's wait again

A random trial with `lease_grace_s = 30` stalled one session for 70 s. Its sandbox and every host had restarted, so its owner had to wait 38 s for the old holder. Each new owner counts that on its own clock, and the shard went to a host that joined 12 s before the end. Balancing now leaves such a shard. A drain or a loss still begins the wait again. To end that, a revocation would have to carry the ledger's uptime.

## Ready while shards move

A host was ready only while every shard of its cell had an owner. In a deploy of 45 busy hosts, 1 to 20 of the 4,096 shards nearly always had none, and no restarted host was ready for up to 254 s. Now a host is also ready once over nine tenths have had owners for 3 s. A request for one of the others waits for its owner, as it always did. I have tested that only on the virtual clock.
