# The log in frames

## The problem

Every commit of a shard is a key in etcd, which etcd must later delete. At a full cell's 7,000 records a second, healthy members compact for 40 to 80% of the time, their file is 1.8 GB, and a member that falls behind [has no way back](starved-member.md). On 28 VMs that stopped a cell.

So the records leave etcd. A host writes one round's records as a **frame** to the members' disks, and then one small transaction says that the frame counts. etcd stays the only arbiter of who owns a shard and of what has committed. The members' frame servers decide nothing.

It is built, behind `frame_log = true`, and [has run on real machines](production-on-machines.md#the-log-in-frames). It is off by default, because [it does not lower a step's overhead](overhead-of-frames.md). [What is left](#what-is-left) is at the end.

## The design

A **log** is a numbered run of frames from one host process. A frame holds at most one **piece** for each shard, which is the value that `log/SHARD/SEQ` would have had, with its `SEQ`.

| Key in etcd | Value |
|---|---|
| `frames/open/HOST` | The name of the one log that this host process may add to |
| `frames/tip/LOG` | The number of the log's last committed frame |
| `frames/sources/SHARD` | The **spans** (log, first, last) of frames that hold the shard's log, and a `trimmed` sequence number. A span with no `last` runs to its log's tip |

Keys under `log/` stay valid for ever. **A commit goes in a frame when it can, and as a key otherwise**, and a reader merges the two by sequence number. That one rule covers the upgrade, turning the switch off again, a lone survivor, members with full disks, a host that reaches only a minority of the frame servers, and `stoker dev`.

### The rules

1. **Opening.** A host draws a name that was never used, and sends one transaction, once: `open/HOST = LOG`, `tip/LOG = 0`. If no answer comes, it never uses that name. The answer's revision, with the ledger's founding mark, is the log's **birth**, which each frame carries.
2. **One content.** A log's frame N is made once. If it cannot be committed, the host gives the log up and opens another.
3. **Frame first, tip second.** The transaction that moves the tip from M to N is sent only once a majority of the members has confirmed each frame after M up to N, within two seconds of its sending. Up to four frames are under way, a shard is in only one of them, and a log has one such transaction at a time. A member confirms only while its own etcd shows the founding of that birth. It is guarded by `tip/LOG == M` and `open/HOST == LOG`. Rows, heads and bindings ride in it, under their head guards.
4. **Joining.** A shard's first piece in a log, and its first after a trim that left it no span there, adds a span to its sources in that same transaction, guarded by the shard's head. Its later pieces need no guard of their own.
5. **Closing.** Whoever changes a head that names another owner, or its own host after a failure, deletes `open/OWNER` in the same transaction. An owner that lets a shard go closes nothing, and gives that shard's span its `last`.
6. **Fate.** A tip's transaction is sent again, unchanged, until etcd answers. If a guard failed, the host reads the tip. At N, it has landed. Otherwise the log is given up, and the commits of all its rounds after the tip go as keys, whose head guards tell which shards were lost.
7. **Reading.** An heir reads sources and tips after its take. It needs an answer for *every* frame number of every span, from any member that has that frame. If one is missing, that shard waits.
8. **Trimming.** Only the shard's owner shortens its sources, in a transaction that is guarded by the head and advances it, after the rows that cover those records. The new spans are worked out as that commit is built, so they keep the pieces that came during the pass. It raises `trimmed` in the same write, and readers pass over keys and pieces up to that number.
9. **Dropping.** A member drops a frame only if one snapshot of *its own* etcd shows that the frame is at or below its log's tip and in no span, or that the log has no tip although the snapshot is later than its birth, or of another founding. It goes by the snapshot before its last, and drops nothing while a backup has pinned it.
10. **Forgetting.** Anyone may delete a tip that no span names, guarded by the value that the tip had in the snapshot that showed this.
11. **Returning.** A member that had to copy the ledger votes only once it has copied every needed frame from each member that could, with its lost disk, have made a majority, by a listing from over two seconds after its start. No member ever says that a frame is absent. It only says which frames it has.
12. **Copying to keys.** A shard that has not compacted for two minutes has its pieces written as keys, and then loses its spans, all under its head's guard. Its owner does that, even for a damaged shard, and any host does it for a sealed one. So a reader that has not taken the shard reads the sources before the keys.

### Why it is safe

**A deposed host commits nothing.** Say that a piece of shard S lands in frame N of log L. Either that transaction compared S's head, or an earlier one of L did (4), while `open/HOST` was L. A take in between would have deleted that key (5). It cannot become L again, since that write was sent once and has landed (1). So the head is still this host's, as it would be under a head guard. The heir needs no compare-and-swap on the tip, which a live host would keep winning.

**A confirmed record is found.** It is confirmed only after its tip has moved, and so after a majority has synced it (3). From that same transaction on, a span names its frame (4), until a trim that follows its row (8). After a take, each span has a `last` or is in a closed log, so its end is final and covers all that was confirmed. A take does not touch the sources, so a second heir reads the first owner's spans and the first heir's. A gap cannot pass for an empty frame (7).

**Nothing else is found.** Only frames above the tip can be on a disk without having committed, and no span reaches them. A name has one content (2), so whichever member answers gives the same bytes, and a checksum guards them.

**A commit lands once.** Each guard of a tip's transaction compares a value that never comes back. So once one has failed with the tip still at M, no copy can land later, and the same commits may go as keys (6). If it had landed and the tip has been forgotten since, no span names it, so each shard with a piece in it has had a new owner, and its key's head guard fails. A commit that was ever sent as a key stays a key, since that copy may still land.

**The log is always a suffix.** Keys are deleted over several transactions, and spans in one. Without `trimmed`, a reader in between could see a session's `Opened` and miss its `Purged`.

**A needed frame is not dropped.** Spans gain only frames above the tip. So a frame that is at or below the tip and in no span is never named again, and an old snapshot errs only towards keeping. A missing tip means either "not yet" or "no more", and the birth tells which. Tips are deleted only while unchanged, and a span is added only as the tip moves (10). If a forced start takes the ledger back to one member's copy, that member has dropped nothing that its copy names.

**Lost disks.** A frame is on a majority, so a minority of lost disks leaves a copy. Members compare what they hold twice a second, and fill their gaps. An empty or old member has restored all that it may have confirmed before it votes (11), and that includes a frame whose tip is still on its way: by the time of that listing, such a frame has its majority or never will (3). A member that only restarts may vote at once, but is not shown as `running` until it has done the same.

### What it does not promise

A lone survivor of a forced start may have a tip whose frame it never received, since the majorities for the two writes can differ. The shards whose spans cover that frame then wait. They are never read with a hole. `stoker ledger give-up-frames` cuts each of their logs before the first lost frame, with the nodes stopped. It is not automatic, since another member's disk may still turn up.

### What differs from the first sketch

| First sketch | Here | Why |
|---|---|---|
| An heir puts `closed/LOG` | It deletes `open/HOST` | A `closed` key could never be deleted, since a paused host might still wake. An heir also knows the host from the head, and not its log |
| A chain of hashes names the history | A name has one content | Giving a log up costs one transaction, so no number need be used twice |
| A take adds a source to the head, and the tip has a low mark for idle shards | A shard adds its span with its first piece, under a key of its own | An idle shard has no span, so it pins nothing. Heads keep their format, and members need not decode them |

### What a second reader broke

The first draft of this argument was attacked on paper before the code ran. Fencing and landing once held. These did not, and the rules above have the repairs.

| Hole | Repair |
|---|---|
| A confirmation outlives its disk: a host is paused with one in hand, that member is emptied and copies too early, and the host then counts it | Confirmations count for two seconds, and a returning member waits that long |
| Revisions go back after a start alone, so a member of the old history would confirm a frame and then drop it as "born and forgotten" | A birth names its founding |
| Only a member that had copied the ledger was made to wait, so an operator could empty the next while another still lacked frames | `running` and `ledger replace` wait for frames after every start |
| A forced start could leave every busy shard waiting for ever | `give-up-frames` |
| Backups had no pin, a shard that was let go had an endless span, and a trim could erase a span that had grown since it was queued | Rules 9, 5 and 8 |

## Measured, as first built

`benchmarks/log_load.py` drives three real members with the hosts' own committers, at a full cell's 7,000 records of 3.2 KB a second from 24 hosts. It has no sessions, blobs or TLS, and the members share one disk and talk over loopback. It imitates a member's memory by paging etcd's file out beyond a limit, and by killing an etcd whose heap passes it. That is harsher than a kernel, which would stall first.

These are ranges over three runs of each log, taken in turn on an idle machine of 32 cores, with etcd 3.5.16:

    python benchmarks/log_load.py LOG --processes 8 --memory-gb 3 --warm 50 --steady 60 \
        --starved 40 --patience 40 --heirs 23 --faults away starved empty

| | Keys | Frames | Target |
|---|---|---|---|
| etcd's file | 1.8 GB | **0.12 GB** | 0.15 GB |
| Time in passes of compaction | 34 to 39% | **20%** | 20% |
| Commit p50 | 9.8 to 18 ms | **7.2 to 7.6 ms** | no worse |
| Commit p99 | 117 to 1,472 ms | **18 to 24 ms** | a third less |
| Cores of the leader and of a follower, with the frame server's 0.27 | 1.5 and 0.95 | 1.3 and 0.75 | |
| Resident memory of a member | 2.3 to 2.9 GB | 0.39 GB | |
| Written to a member's disk | 80 MB/s | 33 MB/s | The records are 22 MB/s |
| Frames on a member's disk | | 1.5 GB | |
| Away for 40 s: back in | **not in 40 s** | **11.4 to 12.5 s**, with no blobs | 15 s, with blobs |
| Commit p99 while it is away, and while it returns | 89 to 372 ms, and 2 to 14 s | 46 to 65 ms, and 37 to 41 ms | |
| A follower's etcd and frame server at 0.1 core each: commit p99 | the cell had collapsed | 48 to 67 ms | |
| Its lag after 40 s, and its return once released | | 53,000 to 61,000 entries, and 1.3 to 1.7 s | bounded |
| An empty member: back in | | 9.5 to 9.8 s | |
| 23 heirs read one host's logs, 22 MB | 0.32 to 0.40 s | **1.05 to 1.18 s** | |

"Back" means that it votes, has applied the log, serves clients and has its frames. The first two runs of keys waited for the machine's CPU for 210 and 59 s in all, and no other run for over 2 s. The third had the best steady figures of keys.

**The collapse is reproduced.** With keys, the returning member never came back, etcds were killed for memory 4 to 13 times in a run, and by the end the cell had all but stopped. So the later faults have no separate figures for keys. With frames, no run lost throughput in any phase.

**The limits.** An append and its sync take 0.6 ms at the median on the development machine's disk, and 1.4 to 2.2 ms at p99. A commit needs two syncs in a row, so about 1.2 ms is its floor. Most of the measured 7 ms is probably the queue of 24 hosts on one tick, three to a process, and I did not break it down. A member that was away for 40 s lacks 0.9 GB, and 12 s for that is 75 MB/s. That is far from a disk's limit, and includes its start, reading its old files and the wait of rule 11.

**Heirs read more slowly than with keys**, and while they did, commits took 45 to 57 ms at the median. A frame has three pieces, and a server reads and checks all of it for any one.

## Tried, and not kept

These were single runs at half the load, on four cores of a busy machine, so they show only large effects.

| Option | Result |
|---|---|
| Appends and syncs in a thread | The frame server took 0.26 cores, and much of its time in the kernel went to handing the interpreter over. Blocking the loop, with plain protocols in place of streams, made it 0.18. I did not measure those two apart |
| Allocating a file ahead, or writing over an old one | A sync of 30 KB took 0.5 or 0.4 ms in place of 0.6. Old files would also keep deleted sessions' bytes |
| etcd's catch-up window of 150,000 entries | A return took 7.0 s in place of 8.3, with a p99 of 51 ms in place of 58, and each etcd had 430 MB resident in place of 190. While the file is small, its copy is cheap. The window would also hold 1.5 GB whenever commits fall back to keys. Try `--window` again with a million rows |
| Serving heirs in slices of 32 frames, one at a time, and asking a second member after 0.3 s in place of 0.1 | At 0.3 of the load, commits' p99 during the read fell from 54 to 69 ms to 31 to 43. Their median stayed near 17 ms, and the read took 0.7 to 0.8 s in place of 0.5. The work itself must shrink |
| Restarting a member that is far behind | Not built, since it would read the same backlog from its log. Instead one that is 100,000 entries behind copies the ledger. At 0.02 core that happened after 100 s, and it voted again 10 s later. But its new etcd was no longer starved, so the cycle of a member that stays starved is untested |
| Taking the log's bytes out of the ledger's quota | Not done, on purpose. Any of them may become keys, and the same reserve leaves the frames their room on the disk |
| Head guards on every piece, in place of `open/HOST` | On paper. It needs no closing, but a transaction holds only 100 guards, so a slow round would spill to keys just when etcd is slow |

I had expected a starved follower to stay level, as it did in a stand-alone load. At 0.1 core it applies only 900 to 1,100 of 2,460 entries a second. The rate of tips is what limits it.

## Measured again

These are single runs on an idle machine of 32 cores, at commit `3c234bed`. The first two columns ran side by side, on one disk.

    python benchmarks/log_load.py frames --processes 8 --memory-gb 3 --warm 25 --steady 10 --starved 50 --heirs 23 --faults starved
    python experiments/untipped_log/load.py frames --processes 8 --memory-gb 3 --warm 25 --steady 10 --starved 50 --faults starved
    python benchmarks/log_load.py frames --processes 8 --memory-gb 3 --resting 1000000 --warm 20 --steady 10 --patience 40 --faults away

| | Frames | No tips, which is not safe | Frames beside a million resting sessions |
|---|---|---|---|
| Commit p50 and p99, ms | 7.9, 18 | 4.3, 19 | 6.4, 11 |
| etcd's entries a second | 2,430 | 405 | 2,410 |
| A follower's cores: etcd, frame server | 0.47, 0.26 | 0.29, 0.27 | 0.45, 0.24 |
| etcd's file, and its resident memory | 0.11 and 0.28 GB | 0.11 and 0.27 GB | **0.59 and 1.6 GB** |
| At 0.1 core: entries behind after 50 s | **74,000** | 6, and 3,000 during a pass | |
| Away for 40 s: back in, and commits' p99 meanwhile | | | **8.7 s**, 90 ms |
| 23 heirs read one host's logs, 20 MB | **0.49 s** | | |

**Heirs' reads** fell from 1.1 s, where keys take 0.32 to 0.40. Each piece now has its own checksum, and a server keeps each file's pieces in arrays, so it reads only what is asked for. The figure includes 23 new clients in one process. Commits meanwhile took 22 ms at the median, where they had taken 45 to 57.

**A million resting sessions** do not slow a return. But a pass of compaction then reads every row, and one that ended in this run had taken about 44 s. So the targets for the file and for compaction hold only without them.

### A starved member

A member whose etcd is 2,000 to 50,000 entries behind asks the hosts, in its confirmations, to send 500 tips a second between them. A cell of up to five hosts is not slowed at all.

**My first measure of the lag was wrong.** It compared the frames that a member holds with the tips that its etcd shows. In the run above the hosts were never slowed. I infer that the frame server, which needs 0.26 cores, fell behind as fast as its etcd did. It now asks the members' etcds how much each has applied.

I could test that only on five busy cores, with 12 hosts and a follower at 0.06 core, which applied 500 entries a second. The hosts slowed to 640 tips a second, and the lag grew to 10,700 entries in 60 s. I have no run of that setting without the rule. A later run did stay level: with 12 hosts, and a follower whose etcd and frame server had 0.05 core each, it was 6,800, 9,700, 6,400 and 4,500 entries behind after each 10 s. Commits took 16 ms at the median and 91 at p99 meanwhile, on four busy cores. **A member whose blob server shares that CPU is not shown to stay level.** On real machines the first measure did slow the hosts. That cost 12 ms at the median, and the member, whose blob server shared its tenth of a core, copied the ledger all the same.

What bounds the backlog is that copy, at 100,000 entries. Two followers could each decide on it at the same moment, and so stop the cell. A member now gives way to any earlier one that is half as far behind.

A log with no tips does keep such a member level. It needs the members to fence a log and to agree on its last frame, which makes them a second arbiter. Combining hosts' tips in a relay was not built.

## Tests

`tests/frames` has real hosts and members: from keys to frames and back under load, a backup, the loss of all three disks in turn, and a forced start with a cut. `tests/sim/framed.py` keeps its own account of the log, and checks each rule against it. `tests/sim/test_frames.py` breaks eight safeguards, and a checker catches each.

`python -m tests.sim.campaign --frames` has run 320 seeds, and 48 with `--moves`, while the code changed. None lost a frame. The check of heirs' reads came after those runs. Several failures were faults of the new checkers, which were mended. So was [seed 291](bugs/a-start-time-that-had-not-committed.md). In one more, a node that had been cut off kept stale steps for 12 s, where the trial allows 6. Its seed was not noted, and it has not come back in seeds 0 to 399 of `fa3fec0d`, or in seeds 1,000 to 1,299 with overlapping rounds, which all passed.

`tests/frames/test_power_cut.py` drops what etcd and the frame servers had not synced, and fails under the sabotage `frame-sync`. With the switch patched on, the audit's profiles `ledger`, `storm`, `growing`, `deposed` and `upgrade` held, one run each. So did its probes of forced starts, of every disk in turn, of full disks, quotas, a restore and the commands for one machine. `replacing_a_member` failed, and passed once the frame servers started with their members: one that first starts while a member is lost can never compare frames with it.

With the switch on by default, `tests/faults` and the tests of cells and commands that I ran passed, but for one: its simulated ledger has no frame servers, so its hosts warn of that.

`tests/formats/upgrade_trial.py` took a real cluster of format 5 straight to frames under load, hosts first and then members, and then killed a host. All 2,200 turns were right, and so were 3,708 in a later run.

The probes `backups_in_a_storm`, `lost_cells` and `growing_in_a_storm` held with the switch on, one run each. The first try of `lost_cells` hung for a reason of the audit's own: its changed copy of the package could not find the checkout's etcd.

**No run of random faults noticed a takeover that left the old log open.** A host that is cut off gives its log up by itself, and a result that it commits late is the same one that its heir commits. The probe `paused_writers` only pauses hosts, whose agents note the time at which each timer ended. Without the closing, two hosts note different times for one timer. The sessions' events were the same even then.

## What is left

1. **The overhead.** See [what stands in the way](slowest-steps.md#what-stands-in-the-way). `experiments/frames_by_default.patch` turns frames on, and deletes the wait of compaction for a laggard.
2. **A member that was away for 40 s** was sound in 18 s on real machines, where the target is 15, and in 48 s beside a million blobs. [It has since been made faster](a-members-return.md), but not measured there again.
3. **A million resting sessions** make etcd's file 0.6 to 1.1 GB, where the target is 0.15. Only moving their rows out of etcd would change that.
4. **A shard that waits for a lost frame** cannot copy its pieces to keys, so it keeps the rest of its frames until they are given up. Its log is closed, so that does not grow. Copying the rest would change where `give-up-frames` cuts, which is not worth the risk.
5. **The one simulated trial with stale steps** has not come back, so it has no test.
