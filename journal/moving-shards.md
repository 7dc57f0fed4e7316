# Moving shards between cells

A cluster's ledgers were fixed for life, so a user who started small had to start again. With cells, growing means moving a shard's keys and blobs from one ledger to another, with no transaction that spans both. No session may have two owners, and none should pause for over 3 s.

## The protocol

A head is open, sealed, gone or importing. The owner marks the shard as importing in the target, and copies its blobs while it serves. It revokes the bindings, and its last commit seals the head. From then on any host of its cell can copy the keys, open the shard in the target, and mark it gone. `host/moving/transfer.py` has the safety argument.

The options below were weighed on paper. Only the chosen one was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who moves a shard? | Its owner pushes it | One host of the target could pull, as first designed. That needs a way to ask for a seal, and puts every blob through one loop |
| Who decides? | A command stores a plan, which names a cell for each shard | With capacity measured live, a failure would move shards. A hash of the shard would not match where the first cells' shards begin |
| How are moves paced? | A key in the target's ledger gives one host the turn. A backup takes every turn | If each host paced itself, 24 hosts would swamp a new cell of three |
| Is the log compacted first? | Yes, but what is logged after that is copied as it is | Waiting for an empty log would pause sessions during blob writes |
| What of running steps? | They start again | Letting them finish would make one cell's hosts talk to another's instances |

## What the first design missed

- **A returning shard uses its blobs' names again.** The store's rule was that a late deletion is harmless, since no name is used twice. But a host that paused while it cleared a shard could wake after the shard had come back. Renaming blobs at each move would have meant rewriting chunks. Instead, such a deletion first reads a member's count of writes, and then checks the head. The member spares any shard that has been written to since. This is why the importing head comes before the first blob.
- **Nobody tells the old cell's instances.** They drop a step when its shard's next owner disowns it, and a shard that has left has none. So the cell's first host sends `Departed`, and repeats it slowly for nodes that were away.
- **Balance within a cell would fight the move,** since hosts send shards at different paces. It now waits 10 s after one has left.
- **Each cell drew its own key for tickets,** so a refused session lost its place when its shard moved. A test found it.
- **A session can leave memory and keep its sandbox.** Such sessions are loaded before the seal.

## The simulation

`tests/sim/moving.py` runs the usual storm on three cells, changes the plan every few seconds, and strikes hosts and ledgers just as a head changes. `tests/sim/crossings.py` watches every write to every ledger. It catches five mutations: a seal with a live binding, a log that is left behind, an epoch that does not rise, unguarded writes, and blobs that are not copied after the seal.

The first 18 seeds found no fault in the protocol, and real processes ran after those. A longer campaign then found that a host crashed if the turn's key was deleted between two of its claims. That broke 9 of 160 seeds. One more showed that a member which had cleared a blob, and then missed its return, would not copy it back for 22 minutes. A majority still had it. Members now copy such blobs at once. The same 160 seeds then passed, with about 2,600 moves and 10,000 faults.

The audit's profile `growing` found what the simulation could not. Shards with gateway sessions never moved, because hosts' beats do not list the version of Stoker's own agent. With that fixed, the same seed held all 31 checks through 61 faults.

## On real processes

`benchmarks/growing.py` grows one cell to two and retires the second, with 100 working sessions and tool steps of 0.5 to 1 s. Every answer was right. A pause includes the attempt that the move cut short. These are single runs, on a shared machine with a load of 20 to 80 on 32 cores.

| Shards | Sessions, and each one's chat | p99 of steps at rest | While growing | While shrinking | Longest pause |
|---|---|---|---|---|---|
| 4,096 | 400 of 20 KB | 1.07x | 1.34x, for 38 s | 1.55x, for 26 s | 1.35 s |
| 4,096 | 200 of 2 MB | 1.07x | 1.41x, for 32 s | 1.40x, for 34 s | 1.26 s |
| 16 | 200 of 2 MB | 1.09x | **3.19x**, for 18 s | 2.78x, for 21 s | 2.60 s |

The last row misses 3x. A shard moves whole, and each of these had about 12 MB to replay, where a round aims at 4 MB for each heir. That run also had the busiest machine.

Nine sessions in ten were one tenant's, and the client knew only the first cell. The two cells ran 972 and 903 steps in the first run, and 868 and 875 in the last.

The benchmark makes no model calls. So what cold caches cost while `peak` moves is not measured, and the pace of moves takes no account of it.

## More shards for an old cluster

A restore can multiply the count. Each new shard is then a part of one old shard and inherits its head, so epochs, sequence numbers and uptime need no merging. Any other count would have needed that. Only each shard's last tombstone is kept, since copying up to 16,384 to every part would fill the ledger. A gateway session that lives under a spare id is not found again, because spare ids depend on the count.
