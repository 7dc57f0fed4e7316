# Counting usage exactly once, and tenants with no restart

**The problem.** Nothing counted tokens outside an agent. A bill must count each committed step once, outlive the session, and cost the step next to nothing.

| Option | Why not, or why |
|---|---|
| Counters in memory, saved now and then | A crash loses some, and a takeover cannot tell which |
| A sum in each session's row | It goes with the session, has no days, and a query reads every row |
| A counter in each commit | Another key for each shard in each commit, and etcd's cost follows its keys |
| **Bills from the log, with a mark in the head** | Chosen. The log already holds each step's counts, and the head already fences its writer |

A step costs one dictionary update, 0.7 us, and its pool's name in its entry. A host writes at most 8 bills a second, besides those before a trim or a deletion. Deletion was the case that I nearly missed: the row is the only record of a session's tenant, so its steps must be billed first.

**Totals** have one key for each tenant's month. Keys for buckets of tenants would rewrite hundreds of KB each round, and keys for days would be millions in a year. Bills are merged first, so a tenant's key is written once a round. One guarded key orders all of that, so no election is needed. A test runs three rivals on a ledger where 40% of transactions time out, and half of those land late.

A step is dated when it is added to the totals, and not by its own time. Sessions' clocks can be ahead, and a bill would otherwise span any number of days.

My first version looked for bills twice a second. That broke an existing bound on an idle host's calls to the ledger, with 84 in 10 s against 70. An idle cell now looks once in 3 s.

**Budgets** are read as new work arrives, and kept for 2 s, so tenants that are idle or have no budget cost nothing. A gateway request that claims earlier replies passes the door, but not the budget, since any client can claim that.

**Tenants** are settings laid over the file, one entry for each field. With one entry for each tenant, a change of weight that raced with a revocation would bring the token back. A test found a mistake here: to list a new tenant I stored an empty token, which then outranked a token added to the file later. Another found that a change held only on the host that took it for a moment, so a new pool's first call failed. The request now waits for the other hosts to read it.

`benchmarks/operating.py`, on `stoker up`, in one run on a machine with a load of about 18 on 32 cores. Medians of 9, and the worst:

| | 10 tenants | 1,000 tenants |
|---|---|---|
| Change a tenant | 56 ms, 83 | 140 ms, 220 |
| One tenant's usage | 7 ms, 14 | 6 ms, 12 |
| All usage | 8 ms, 10 | 25 ms, 35 |
| Open a session, with a budget | 21 ms, 31 | 21 ms, 29 |
| The same, with none | 14 ms, 24 | 20 ms, 32 |
| Until the totals equalled what the agents had seen | 2.3 s | 1.4 s |

Every node reads all the settings when one changes, so adding 1,000 tenants one by one took 78 s, and added tenants are limited to 5,000. Reading only what changed would lift that. After this run, a change of nodes alone stopped rereading them.
