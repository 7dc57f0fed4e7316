# A slow ledger deposes nobody

## The problem

In a cell of 60 hosts on VMs, each about 80% busy, the ledger's leader went silent. The lead moved in 2 s, and then commits slowed to half their rate. Over the next 46 s, other hosts took every shard of eight hosts that were alive and not starved. The takeovers loaded the ledger further, so short steps were 15 to 25 times late for 70 s. With no fault at all, 68 shards were also taken from live hosts in five minutes.

## What I found

I had only the hosts' logs, so both causes come from reading the code. Each is reproduced in `tests/host/test_slow_ledger.py`, but neither was proved on those machines.

1. **A client's deadline stretches more slowly than a host is suspected.** A call to the ledger is given up after 0.3 s, and the next goes to another member, which may be the dead one. The deadline doubles only after six such failures. A heartbeat counts only if it was answered, so a host is silent for 1.8 s at least, and is given up after 1 s. Hosts whose deadlines have already stretched are its judges. The existing patience needs a host to say that it is overloaded, which it cannot do in a heartbeat that fails.
2. **A standby judged by an old answer.** If its own network stalls, the ledger's answer and the owner's words arrive together. It read the answer first, saw no new heartbeat and no word for 0.75 s, and took the shard. One host took a shard from each of seven others in the same millisecond, which fits this.

## The options

| Design | Why not |
|---|---|
| A longer wait for everyone | Every silent host would cost that |
| A long deadline for heartbeats | They are what finds a dead leader quickly |
| Never depose a host that answers | One that alone has lost the ledger would keep its sessions waiting for good |
| A limit on takeovers a second | It slows the loss of a rack, and still deposes some |
| **8 s for a host that answers, while the judge's own heartbeats are slow** | Chosen. A dead, paused or cut-off host does not answer, so its sessions wait no longer |

Hosts already ask each other three times a second, so this costs no message. For the second cause, a silence now counts only up to when the heartbeat was sent.

**The cost.** A host that loses only the ledger, within 10 s of an election or on a ledger that is slow anyway, keeps its shards for 8 s where it was 1. Those seconds are counted in the judges' own slow heartbeats, so a test took 13 s. That breaks the promised 3 s, and is listed as a bug.
