# A rolling deploy in a large cell

The whole `production` ran on 60 hosts through a deploy of six hosts a wave. Every answer was right, but short steps were 8 to 12 for all of its 200 s, in the whole cell. A cell of 14 hosts had no such trouble. The metrics showed two causes. Neither fix has run in a cell of that size.

## The lead went round

The ledger's lead changed twelve times among three healthy members, each time because the leader was "behind in applying the log". The rule was 250 entries, which had been meant as half a second. This ledger took 2,500 a second, and whoever led also served 8,000 reads a second. So every leader was behind by that rule. It now takes both 250 entries and half a second of the log at its present rate.

I also thought of forbidding a new leader to hand over for some minutes. That would end any such round, but a starved member that won an election would then slow its cell for those minutes.

## The deploy outran the balance

A restarted host is ready with one shard, and gained only about 25 in 40 s. Meanwhile each wave spread its shards over all the others. So the hosts that had yet to restart went from 68 shards to 126, and were 85% busy.

Only one host of a cell gave working shards at a time, in the order of their names. Each had only a few to spare, and its turn took about 2 s of heartbeats and copying.

I reproduced that in the simulator, with 40 hosts and 1,280 shards that each had a working session. Four hosts were restarted every 12 s, eight times. A share is 32 shards, and 36 while a wave is away, which is the limit. Each row is one run.

| Who gives at once | The fullest host's shards | Moves | Even again, s after the last wave's 10 s |
|---|---|---|---|
| One, by name | 64 | 1,971 | 14 |
| One for each 8 hosts, by name | 64 | 2,036 | 9 |
| One for each 4 hosts, by name | 49 | 2,098 | 4 |
| **One for each 8 hosts, the fullest** | 40 | 1,999 | 25 |
| One for each 4 hosts, the fullest | 36 | 2,050 | 21 |

I had taken the number of givers for the whole cause. The order mattered more, since the hosts with late names never had a turn. I chose 8, because it changes nothing in cells of under 16 hosts, which had no such trouble. The last shards still go from one host at a time, since givers choose the same heirs.

## What is left

Half of the moves are needless. A draining host gives each shard to its standby, although the last wave's hosts are empty, and balancing then moves as many again. Each move also makes every host read a block of heads, which took the leader from 14 to 46 MB a second. A shard with no copies could go straight to the emptiest host. I did not build that, because drains on 60 hosts [once ran out of time under such a rule](standbys.md#under-production-mixed), and no cell of that size was left to try it on.
