# Cells

## The problem

In 0.4.0 every host talked to every instance node and beat through every ledger, and every sandbox renewed its lease in every ledger. An idle host spent 0.06 to 0.2% of a core on each node. Ten times the size of `peak` can be 6,500 nodes, which would be 4 to 13 cores on each host's one event loop. Serving several ledgers also needed special cases: a host's `home` ledger, a lease that covered some ledgers (`Renewals`), and a report of the ones that it missed. No node could start while any ledger was down.

A cell is now the old cluster with one ledger, and those cases are deleted. Giving each host only a subset of the instances was the alternative. I did not build it, since beats, heads, leases and the global controller would still grow with the fleet.

## Decisions

These were settled by argument, and only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A cell's name | A number, 0 by default. The stamp that 0.4.0 put in each ledger already holds it, so nothing is migrated | Its position in the file, which changes when a cell is retired |
| Where tenants and other settings live | In every ledger. The later change of each entry wins | A root ledger. While it was down, no token could be revoked anywhere |
| How they spread | The first host of each cell compares digests with the next cell once a second. A command also pushes to all, and names those that it missed | Random gossip, which ends with a connection to every cell |
| Who checks a token | The host that receives the request, and each other cell that serves it | The first alone, which [let a revoked token through](bugs/a-lost-cell-passes-on-revoked-tokens.md) |
| Where a shard is | Its head decides. Each cell publishes a card with its hosts and a bitmap of its shards, as a hint | Following the heads' pointers from the founding cell. A lost cell would then hide the shards that had left it |
| Whom a host asks in another cell | The host of its own rank, which asks the owner | The owner itself. That saves a hop, but every host would need every other's beats and a connection to it |
| Where an unstored gateway call runs | By a hash of its session or its opening, with a bound on each cell's load | Where it arrives. Behind a load balancer, nine of ten requests would miss their cache in ten cells. A plain hash fails too: a few-shot prompt gives all of an app's chats one opening |

Nodes of two cells exchange only requests. Without that filter, a node that had been moved to another cell would still be sent its old cell's work, and an upgrade from several ledgers moves most nodes.

## What a process costs as cells are added

`benchmarks/cells.py` gives every cell the same light load, and checks each answer. The rows are in `benchmarks/results/cells.jsonl`. Each is one run on a machine that others were loading, so trust the counts more than the CPU.

![Each role's CPU, memory, connections and messages against the number of cells](images/cells.png)

| Simulated | 1 cell | 2 | 10 | 32 | 100 |
|---|---|---|---|---|---|
| A host's messages a second; peers, when clients ask the owner | 76; 4 | 79; 4.5 | 79; 5 | 79; 5 | 79; 5 |
| The same when they ask any host | 107; 4 | 139; 5 | 161; 13 | 167; 35 | 168; 89 |
| An instance node's | 36; 4 | 36; 4 | 36; 4 | 36; 4 | 36; 4 |
| A global controller's | 16; 4 | 16; 4 | 16; 4 | 16; 4 | 16; 4 |

The 89 peers were those of 10 s, and a longer run would reach 103. In the largest simulations the sampled CPU of every role doubled, including the instance nodes, which know nothing of other cells. I take that for the machine's load and the one large heap, but did not prove it. The simulation has no figure for memory.

| Real processes: ms of CPU a second; MB; connections | 1 cell | 4 | 16 |
|---|---|---|---|
| A host, when clients ask the owner | 166; 111; 6 | 153; 86; 7 | 150; 79; 7 |
| A host, when they ask any | 169; 101; 5 | 185; 82; 10 | 183; 78; 21 |
| A ledger member | 253; 86; 12 | 228; 84; 12 | 241; 82; 12 |
| An instance node | 40; 75; 4 | 38; 75; 4 | 38; 75; 4 |
| A global controller | 15; 57; 4 | 14; 56; 4 | 17; 57; 4 |

The last three rows are with clients that ask the owner. In that run of 16 cells, each cell got 11% fewer turns than in the others.

### What the measuring found

- **The simulation was flat, and real processes were not.** A host had 5, 8 and 13 connections with 1, 2 and 4 cells, even when clients asked the owner, and a ledger had 10, 13 and 17. A start-up task still went through every cell's ledger. Also, a link that one early forwarded request had opened was kept alive by its pings for ever. Links between cells now close after 35 s unused. I made both changes together.
- **My first readings showed CPU falling by more than half at 16 cells.** Reading the processes' memory and sockets blocked the loop that played the users. It now runs in a thread.
- **A client would have taken very long to learn the owners.** It asked a host for its shards only after a lucky guess. By arithmetic that takes about 50,000 requests with 100 hosts. It now asks after any forwarded request, at most every 30 s, which needs a few hundred.

### What still grows

| With the cells of `peak` | 1 cell | 10 | 100 |
|---|---|---|---|
| The file, which every process reads at its start | 54 KB | 570 KB | 5.9 MB |
| The CPU and memory that this takes | 0.03 s, 1 MB | 0.2 s, 6 MB | 2.5 s, 59 MB |
| One overview: what its host gathers on instances, and the CPU to merge it | 0.2 MB, 7 ms | 1.7 MB, 35 ms | 17 MB, 550 ms |
| The one certificate, which names every machine | 0.8 KB | 2 KB | 16 KB |

Those are measured on generated files. Besides, a host behind a load balancer has a connection to each other cell, and a listing, a usage report or a budget's check asks every cell.

## A hundred times `peak`

That is 4 million sessions, 65,000 instances and 580,000 steps a second, in 100 cells. A step's path is unchanged. On paper, these give way, the worst first.

1. **There are too few shards.** A cell has 41 of the 4,096, each with 200 working sessions. Its 24 hosts get one or two each, so some carry twice the load of others. A dead host's sessions fall on one or two heirs, who need at least 3 s to replay a shard. From about 30 cells, the count must rise. Keys give a shard four digits, so that needs a new format.
2. **Backups.** One command writes every cell into one file, in turn. The target's 250 GB take 40 minutes at 100 MB a second, and 2.5 TB take 7 hours. Among 300 members, losing all three of one cell stops being remote, and that now means restoring everything. Each cell should save and restore its own part. The obstacle is that a restore renames objects for the whole cluster, and that shards may have moved since.
3. **The overview.** Merging it stops a host's loop for over half a second, which is half of what gets a host deposed. Cells should send sums, and instances only on request.
4. **The file.** It costs each of some 15,000 processes 59 MB, and passes its limit of 16 MiB at about 280 cells. Each cell should have its own.
5. **Small pools.** Every cell needs every pool. A server with 64 slots cannot be divided among 100 cells, and cells that share a server do not see each other's use of its cache.
6. **Clients.** One that knows all 2,400 hosts probes each that it waits on twice a second. It should then go through a load balancer.

## The question for many machines

Does `peak --scale 10`, in ten cells, keep one cell's CPU a step, overhead and stalls, while a host, a ledger's leader and a tenth of the machines lose power? One machine cannot say: a single cell at that load takes much of it. [The run](ten-cells.md) kept the CPU a step, and missed the rest.

The harness first had to change. Its driver copied and checked every record, which is about 150 bytes and 30 µs for each of 130 million steps: 19 GB, read again by each part of the check. Now each load machine copies and checks its own part of the sessions, and sends the driver its findings.

Two rehearsals on loopback, with two cells, killed all the processes of whole "machines" three times each, and found no violation. In the larger, with 12,000 sessions, the longest stall was 1.8 s for a host and 1.3 s for a ledger member. Half of one cell's fleet then went for 15 s, and some running turns stalled for up to 83 s; the one step that I traced had been queued for 81 of them. In a separate run of the full length at a twentieth of the size, a member's blobs levelled off at 135 MB, so a whole cell needs about 2.7 GB.

## Upgrading

`tests/formats/upgrade_trial.py --ledgers 2 --kill` ran release 0.4.0 under load on two ledgers, killed its nodes, and started them as two cells. All 7,084 turns were right, and the longest took 10.5 s. The trap was that 0.4.0 kept the private tenants, the drains, the record of tokens and the restore's token only in its first ledger. A cell copies them at its first start. `tests/formats/test_two_ledgers.py` keeps data that 0.4.0 recorded.
