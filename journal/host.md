# The host: one log a shard, and what follows from it

## The problem

A step must cost one durable write, at up to 27,000 steps a second, on a store that charges about a
millisecond of CPU for a commit whatever its size and slows down at millions of keys. A deposed or
paused host must be unable to change anything, and a takeover must take well under a second.

## Decisions

**A write is a shard's batch, guarded by its head.** A host has one transaction in flight for each ledger
cluster. A shard's part of it is frozen when it is first sent, and sent again *unchanged* until the head
shows its fate. So there is no case analysis for "did my timed-out write land?": either copy is the
same write, and the head lets only one in. The option that lost was to rebuild the batch with whatever
had arrived since. It saves one commit after a timeout, and makes a late arrival a different write
from the one that the host believes in.

**Large values are pieces of the log, not side keys.** A 16 MB value takes 42 commits, during which its
shard's other records wait. Side keys would not block the shard, but need their own garbage collection
after a crash. Pieces need none: a batch with no last piece is skipped on reading and trimmed with the rest.

**Folding writes a delta or a whole history.** Each session has a row that names its chunks. A fold
appends the records since the last one, unless the chunks would then be over twice the live history,
when it rewrites the history. That bounds both the space and the bytes written at twice the live data,
and a finished agent's journal disappears at the next rewrite with no bookkeeping of its own. The row is
written last, so a crash in mid-fold leaves only unnamed chunks.

**Liveness goes through the ledger.** The first sketch had hosts ping each other. With a one-way cut
between two hosts that both reach the ledger, each would take the other's shards for ever. A beat in the
ledger measures the one thing that matters, whether a host can commit, and the same transaction reads the
heads, which gives the routing table and confirms ownership. It costs five small commits a second a
host. Silence is counted only over the observer's own successful reads, so a ledger election, which
stalls everyone, deposes nobody.

**The gate holds steps, not agents.** The design gates the start of agents, and warns that counting a
waiting parent as running deadlocks. Here every agent's code starts at once and the policy may hold any
*step*. A parent that waits has no step, so the deadlock cannot be written, an agent's clock does not
depend on the gate, and a policy can also pause an agent in mid-life.

**Any attempt's success is accepted, even under a revoked binding.** A call runs on the state of the last
committed call, under a valid lease, and its new state travels with its result. So the result is right
whoever computed it, and the first one wins. Only failures are matched to the current attempt.

**Parking is mostly not stored.** It is what replay concludes, so any new owner tries again, and deploying
the right code un-parks a session with no operator. I first applied that to blocking agents too. A review
showed the flaw: two of them stall a host past its beat, the next owner replays both, and so on for ever.
That one kind of parking is now a record, and no session starts for 0.3 s after a block.

**Timelines are not stored.** 280 spans compress to about 10 KB; for a day of ended sessions at peak that
would be 3 GB of an 8 GB ledger. Each host keeps 32 MB of the latest in memory, and replay rebuilds
those of live agents from their journals.

**A chat's home comes from its journal.** Each entry names the instance that served it, so affinity
survives eviction and takeover with no extra write.

## What others found in it

The host ran its first faulty simulation with no wrong answer, which flattered it. All of these came from the
seeded trials, a review or the audit:

| fault | the kind | the fix |
|---|---|---|
| A deposed owner, still recovering, read old rows and a trimmed log | two reads are not a snapshot | check the head after reading |
| A short poll on a deposed owner showed an old state; a list called itself complete while a shard moved | reads had weaker rules than writes | confirm ownership before showing a state; count the shards covered |
| A host whose commits landed but whose answers were lost kept beating | a beat proved sending, not hearing | the count moves only after an answer |
| A host cut off from one pool kept its sessions | "reaches no instance" was too coarse | beats carry the reach of each pool, and a host yields to a clearly better one |
| A release answered to the old owner left the new one bouncing a call for ever | an answer lost in a takeover | a returned stateful call asks for the release again |
| A lost forward hung a long poll for 36 s | silence means nothing on a long poll | the asker lists what it waits for, twice a second |
| A timed-out drain landed after its undo | the one unguarded write | guard it |
| Reading a session kept it from leaving memory or expiring | a read counted as use | it does not |
