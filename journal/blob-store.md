# Blobs on the members' own disks

Real coding sessions hold 0.4 to 2 MB, and etcd's quota shut the door at about 11,000 of 2 MB. This entry is about the store that took
the bulk out of it. `benchmarks/blob_store.py` gives the figures. They come from one 32-core machine that others kept at a load of 25 to 45, with all three
members on one ext4 disk that has no journal. Most are single runs, so trust the ratios.

## Where the bytes go

| Option | Verdict |
|---|---|
| An S3-compatible server | In the design study, SeaweedFS 4.18 synced no data file for its S3 writes, and failed them with one of three servers down. It is also a second program to run. No adapter was built, since no store that syncs what it confirms was at hand to test it on |
| Packs of many sessions | They need a cleaner, and blur deletion and quotas |
| **A file for each blob, on every member** | Nothing to install, and "reaches a majority" stays one condition. Blobs never change and only etcd says which ones matter, so there is no consensus and no admission |

**The port.** A fourth address would have changed every cluster's file and firewall. "The supervisor's port plus one" collides in any file that numbers
its ports in a row. So the supervisor looks at a connection's first byte, and passes the socket to its child. A byte before TLS rules out an HTTP client,
but the protocol that replaced it is a length and some MessagePack. It also means that no web page can reach the blobs of an open cluster on loopback.

## Deleting safely

The plan kept deleted files for ten minutes, because a forced start can take the ledger back to a time when it named them. **That is not enough.** The survivor's log can be
more than ten minutes old while its blob server still hears the hosts. And the timer goes on after the forced start, so the files vanish while they are named again.
A host that slept through a restore could also sweep the new cluster's blobs. Three designs were weighed:

| Design | Why not |
|---|---|
| Undelete everything at a forced start | A member that kept running is not forced, and keeps its timer |
| The member reads the rows before it erases | It must decode every format, and reads the whole ledger again and again |
| **A member deletes only once its own etcd has the freeing commit** | Chosen |

The client learns the server's incarnation, commits an empty entry *through that member's etcd*, and then sends the deletion with the incarnation. The etcd connection
is vetted as any other, so another cluster or another history refuses it. The server lives exactly as long as its etcd, so a late deletion meets another incarnation.
This needs nothing more of etcd's internals.

With that, the delay serves only readers and backups, and became two minutes. A deletion is only a note in memory until then, so there is no trash folder, and a
restart simply takes deletions back. A backup's pin is sent to the members and not to the hosts, which know nothing of backups. When room is short, deleted files go even under
a pin: a backup that starts again is better than a paused tenant.

What remains is the loss of a majority of disks. The survivor's log can name a blob that only the other two had. If that blob was a rewritten history, the whole session needs a backup.

## Catching up

Listing 640,000 names to each peer every minute would be about 45 MB each time, and a digest for each shard always differs under load. Names are hashed into 1,024 buckets, each with the exclusive or of
its hashes. A round costs 9 KB, and 620 names for each blob that is in flight at that size, so it runs every 10 s. The index of 640,000 takes 120 MB, and 6.7 s of CPU at each start, during which the other members serve.

A member was at first shown as `running` after a round with whichever peers answered. A check of the promises lost a value that way: the only other copy was on a peer whose server hung, and
the operator went on to empty that peer. Now a member must have copied, since its start, from enough others to meet every majority.

`stoker ledger replace` waits for a round that began after it did. That counts names and does not read the files, so rot that the daily check has not found yet passes for a copy.

## Speed

The roofline is three plain files written and synced side by side, and one plain socket.

| 16 MiB, medians in ms | put | roofline | get | roofline | a member's CPU | the client loop's longest turn |
|---|---|---|---|---|---|---|
| `readexactly` | 224 | 91 | 66 | 19 | 77 | 23 |
| Pieces into one buffer | 178 | 103 | 39 | 17 | 82 | 5 |
| And huge pages in the server | 149 | 80 | 35 | 16 | 66 | 5 |

What is left of a put is that sending three copies from one loop, about 50 ms, ends before the disk begins. Writing while receiving would hide that. It was not built, since
16 MiB of text is about 4 MB by the time it is a blob.

Starting each file's write-back before syncing any took 32 files of 30 KB from 40 to 26 ms.

| Run | At first | With those changes, and a member copying four batches at once |
|---|---|---|
| A put of 16 KB, and its roofline | 4.9 and 4.1 ms | 6.4 and 4.0 |
| The same for 600 KB | 13 and 7.2 ms | 10 and 4.9 |
| The same for 16 MiB | 224 and 91 ms | 158 and 100 |
| A get of each | 1.5, 3.2 and 66 ms | 1.5, 4.3 and 47 |
| A put and a get of 16 MiB with TLS | 289 and 85 ms | 211 and 54 |
| Bytes that a blob server wrote over those stored: uneven sizes, 8.2 KB, 2 KB. A journal would add to them | 1.05, 1.5, 2.2 | 1.05, 1.5, 2.3 |
| The slowest of 150 puts and 150 gets a second: no fault, one member frozen, lost, back empty | 56, 27, 34, 57 ms | 49, 48, 57, 64 |
| That empty member has caught up | 674 MB after 19 s | 617 MB after 11 s |

## An idle ledger

| Cores, for three members and no nodes | Supervisors | etcd | Blob servers |
|---|---|---|---|
| Before | 0.036 | 0.142 | 0.001 |
| etcd's metrics are read only after one of its sockets has closed | 0.026 | 0.093 | 0.001 |
| And no check commit at the newest revision, and the clock rides on the position's commit | 0.023 | 0.067 | 0.001 |

Three etcds with no supervisor took 0.072 in another run, so that is the floor, within the noise. A heartbeat of 100 ms gave 0.057, and `GOMAXPROCS=2` nothing more. The heartbeat stays at 50 ms,
since five missed ones would then depose a leader.

A whole idle `stoker up` then took 0.36 cores, against an aim of 0.15: the blob servers 0.002, the supervisors 0.027, the other processes 0.11, and etcd 0.22. So most of etcd's part comes from the nodes' calls.

## What a small ledger still needs

The plan was to delete the padding of etcd's log, and the slow freeing of its segments. Both stay. Records of up to 32 KB still pass through the log, and a tenant can fill commits of 900 KB with them, which is
the case that padding bounds. Adaptive pages stay for the chunks of earlier formats.

## Checking the checkers

`tests/blobs/trial.py` runs the real servers and client on disks that lose what was not synced. Nine safeguards in `audit/sabotage.py` are each caught. At first the removal of the scrub was not:
the trial's clients read every blob sooner or later, and a read mends damage too. Some blobs are now never read.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

| What happened | What follows |
|---|---|
| A member is slow, frozen or lost | Writes do not wait for it. A read asks the next member after 50 ms, and 20 ms more for each MB. Later reads start with the member that answered |
| A member missed some writes, or its disk is old or empty | It compares its blobs with the others' as it starts and every 10 s, and copies what it lacks. It votes meanwhile, and `stoker ledger members` shows it as `running` only once it has copied from both others, or from three of four |
| A file is damaged or gone | The reader gets another member's copy, and the member copies it again. Each member also checks all its files, at up to 8 MB a second: as it starts, once a day, and after any damage |
| Two members of three have no room | Large values wait, and the tenants that hold the most pause. Reads and deletions go on |
| A blob server dies | Its supervisor starts another. None runs while the member's etcd is stopped |
| No member has a whole copy | The session cannot be read. It is never taken for an empty one |

**Room.** Blobs leave etcd 1.25 times `quota_bytes` and 1.5 GiB of the disk. On a disk that is too small for that, they take at most half of the room,
and leave at least 256 MiB. Heavy writes of blobs slow etcd's syncs, so give a large cluster's members a second disk, mounted
at `data/NAME/blobs`. Do not use a symbolic link, since only the data folder is hidden from tools.

**Deletion.** A deleted blob's file stays for two minutes, and for as long as a backup runs, unless its room is needed. A member that
misses a deletion, or restarts in that time, keeps the file until its shard is next swept. That takes up to 15 minutes, or hours for a quiet shard.

**Forced starts.** A member deletes a blob only once its own etcd has the commit that freed it. So a member that is forced to start has deleted nothing that
its log names. If a majority of the disks is lost, the survivor may still lack blobs that it had not yet received, and their sessions
then need a backup. Keep the `blobs` folder of any other member that you can, since the rest copy from it when it rejoins.
After a start with `--alone`, large values wait until a majority of the file's members runs.
