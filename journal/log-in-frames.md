# The log in frames

## The problem

Every commit of a shard is a key in etcd, which etcd must later delete. At a full cell's 7,000 records a second, healthy members compact for 40 to 80% of the time, their file is 1.8 GB, and a member that falls behind [has no way back](starved-member.md). On 28 VMs that stopped a cell.

So the records leave etcd. A host writes one round's records as a **frame** to the members' disks, and then one small transaction says that the frame counts. etcd stays the only arbiter of who owns a shard and of what has committed. The members' frame servers decide nothing.

## The design

A **log** is a numbered run of frames from one host process. A frame holds at most one **piece** for each shard, which is the value that `log/SHARD/SEQ` would have had, with its `SEQ`.

| Key in etcd | Value |
|---|---|
| `frames/open/HOST` | The name of the one log that this host process may add to |
| `frames/tip/LOG` | The number of the log's last committed frame |
| `frames/sources/SHARD` | The **spans** (log, first, last) of frames that hold the shard's log, and a `trimmed` sequence number. A span with no `last` runs to its log's tip |

Keys under `log/` stay valid for ever. **A commit goes in a frame when it can, and as a key otherwise**, and a reader merges the two by sequence number. That one rule covers the upgrade, turning the switch off again, a lone survivor, members with full disks, a host that reaches only a minority of the frame servers, and `stoker dev`.

### The rules

1. **Opening.** A host draws a name that was never used, and sends one transaction, once: `open/HOST = LOG`, `tip/LOG = 0`. If no answer comes, it never uses that name. The answer's revision is the log's **birth**, which each frame carries.
2. **One content.** A log's frame N is made once. If it cannot be committed, the host gives the log up and opens another.
3. **Frame first, tip second.** The transaction that moves the tip from N-1 to N is sent only once a majority of the members has synced frame N. It is guarded by `tip/LOG == N-1` and `open/HOST == LOG`. Rows, heads and bindings ride in it, under their head guards.
4. **Joining.** A shard's first piece in a log, and its first after a trim that left it no span there, adds a span to its sources in that same transaction, guarded by the shard's head. Its later pieces need no guard of their own.
5. **Closing.** Whoever changes a head that names another owner, or its own host after a failure, deletes `open/OWNER` in the same transaction.
6. **Fate.** A tip's transaction is sent again, unchanged, until etcd answers. If a guard failed, the host reads the tip. At N, it has landed. Otherwise the log is given up, and the round's commits go as keys, whose head guards tell which shards were lost.
7. **Reading.** An heir reads sources and tips after its take. It needs an answer for *every* frame number of every span, from any member that has that frame. If one is missing, it waits.
8. **Trimming.** Only the shard's owner shortens its sources, in a transaction that is guarded by the head and advances it, after the rows that cover those records. It raises `trimmed` in the same write, and readers pass over keys and pieces up to that number.
9. **Dropping.** A member drops a frame only if one snapshot of *its own* etcd shows that the frame is at or below its log's tip and in no span, or that the log has no tip although the snapshot is later than its birth.
10. **Forgetting.** Anyone may delete a tip that no span names, guarded by the value that the tip had in the snapshot that showed this.
11. **Returning.** A member that had to copy the ledger votes only once it has copied every needed frame from each member that could, with its lost disk, have made a majority. No member ever says that a frame is absent. It only says which frames it has.

### Why it is safe

**A deposed host commits nothing.** Say that a piece of shard S lands in frame N of log L. Either that transaction compared S's head, or an earlier one of L did (4), while `open/HOST` was L. A take in between would have deleted that key (5). It cannot become L again, since that write was sent once and has landed (1). So the head is still this host's, as it would be under a head guard. The heir needs no compare-and-swap on the tip, which a live host would keep winning.

**A confirmed record is found.** It is confirmed only after its tip has moved, and so after a majority has synced it (3). From that same transaction on, a span names its frame (4), until a trim that follows its row (8). After a take, the old owner's logs are closed, so their tips are final and cover all that was confirmed. A take does not touch the sources, so a second heir reads the first owner's spans and the first heir's. A gap cannot pass for an empty frame (7).

**Nothing else is found.** Only frame `tip + 1` can be on a disk without having committed, and no span reaches it. A name has one content (2), so whichever member answers gives the same bytes, and a checksum guards them.

**A commit lands once.** Each guard of a tip's transaction compares a value that never comes back. So once one has failed with the tip still at N-1, no copy can land later, and the same commits may go as keys (6). If it had landed and the tip has been forgotten since, no span names it, so each shard with a piece in it has had a new owner, and its key's head guard fails. A commit that was ever sent as a key stays a key, since that copy may still land.

**The log is always a suffix.** Keys are deleted over several transactions, and spans in one. Without `trimmed`, a reader in between could see a session's `Opened` and miss its `Purged`.

**A needed frame is not dropped.** Spans gain only frames above the tip. So a frame that is at or below the tip and in no span is never named again, and an old snapshot errs only towards keeping. A missing tip means either "not yet" or "no more", and the birth tells which. Tips are deleted only while unchanged, and a span is added only as the tip moves (10). If a forced start takes the ledger back to one member's copy, that member has dropped nothing that its copy names.

**Lost disks.** A frame is on a majority, so a minority of lost disks leaves a copy. Members compare what they hold twice a second, and fill their gaps. An empty or old member has restored all that it may have confirmed before it votes (11), and that includes a frame whose tip is still on its way.

### What it does not promise

A lone survivor of a forced start may have a tip whose frame it never received, since the majorities for the two writes can differ. The shards whose spans cover that frame then wait. They are never read with a hole.

### What differs from the first sketch

| First sketch | Here | Why |
|---|---|---|
| An heir puts `closed/LOG` | It deletes `open/HOST` | A `closed` key could never be deleted, since a paused host might still wake. An heir also knows the host from the head, and not its log |
| A chain of hashes names the history | A name has one content | Giving a log up costs one transaction, so no number need be used twice |
| A take adds a source to the head, and the tip has a low mark for idle shards | A shard adds its span with its first piece, under a key of its own | An idle shard has no span, so it pins nothing. Heads keep their format, and members need not decode them |
