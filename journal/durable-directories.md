# Durable directories

## The problem

A trial with a real checkout of 72 MB could not save it: the snapshot was 23 MB, against a limit of 16 MiB. Saving a git diff instead cost 0.4 to 1.2 s for each command, and silently lost ignored files when a sandbox was killed. The aim was that on 1 GB in 50,000 files an edit adds under 100 ms, and a restore takes under 30 s.

The least that an edit can cost is one synced write on a majority of members, or about 5 to 10 ms here. The least for a restore is creating the files, which tar shows.

## What is stored

A directory is a stack of layers. Each call that changes something writes one: a manifest, with the data inside it if that is under 1 MiB, and otherwise in packs of 16 MiB. The top manifest's name rides in the result's `state_version`. So it goes wherever a snapshot goes, also to a child agent, and replay did not change.

| option | why, or why not |
|---|---|
| A tar file for each call | 6.5 s for each edit at 1 GB |
| Git as the store | 354 ms for an edit and 26 s for the first commit. It keeps no times, empty folders or nested repositories |
| One chain under a prefix, with a whole manifest every 32nd call | The first plan, not built. A backup would have to trust a listing, which may lack names while a member catches up. And a chain gains a blob with every edit, until all of it is rewritten |
| Layers that take in the small ones below them | Chosen. After 200 small edits a directory has under 12 blobs. The ledger names each, so backups, quotas and moves between cells needed almost no code |

Taking in a layer downloads nothing. Its paths are simply read from the disk again, like changed ones. Restoring and rolling back are also one routine: find what differs, remove it, and write it again.

The node copies files, in threads, because workers cannot read the cluster's key. It opens each part of a path from the part above, so no swapped link can lead it into a hidden folder. During a first save of 1 GB, a neighbour's calls took 27 ms in the median and 64 ms at worst, against 22 and 53 ms alone. That neighbour was not pinned to the same sandbox. Each large save holds a few packs in memory, and only the node's slots bound how many run at once.

## Who deletes a blob

Sandboxes write these blobs, so an owner cannot know which are under way. A fence cannot tell it either: a result is still accepted after its binding has ended, until the next one begins. The rule is that a sweep takes an unnamed blob only while its session has no call open, and only if the call was sent in this epoch or an earlier one. So the blobs of a cancelled save stay, uncounted, until a sweep finds their session at rest.

## Finding changes

| an edit in 50,000 files, saved to memory | |
|---|---|
| Scanning all of it | 904 ms |
| Looking only at the names that inotify gives | 3 ms |

A user has only 128 inotify instances on many systems, and development servers need them. So small trees are scanned whole, and a node takes at most a quarter. One instance for the whole node would avoid that limit, but one busy writer would overflow its queue for everyone.

Three things fool both methods, and each has a rule. A second write in one clock tick keeps a file's times, so recent files are hashed again. A write through a shared mapping shows nowhere, so the object's processes' mappings are read. A write through a hard link is told only to that name, so any change to such a file means a whole scan.

## One path on every sandbox

Two nodes on one machine share that path. A lock would let a paused node hold up the heir of its sessions for ever. So the heir renames the old folder away. The old node works only through its descriptor, and checks after each call that the path still leads there.

## Results

The table is at the end of this entry. At 1 GB an edit added 12 ms, the worst of 100 took 48 ms in all, and a restore took 12.5 s, or 18.7 s from the kill. The machine's load was 36 to 63 on 32 cores. A second run, at a load of 15, gave 12 ms and 8.0 s. Stoker was ahead of git for edits at every size, while syncing two copies. It was behind tar for every first save and restore, and behind git for restores of the three smaller trees.

## What failed

- Writing three packs' files at once gained little: 9.5 and 6.6 s against 12.1 and 6.9 s, in alternate runs on a machine whose load was changing. Its CPU time was higher. One thread writes.
- Rewriting a session's history freed every blob that its row named, and so its files. A simulated crash after a compaction found that before it landed.
- An object that was lent to a child kept the snapshot from before the loan, and with it a whole old copy of its files.
- A file whose folder was renamed away and back while it was read counted as removed, and nothing marked it as changed. Such a path is now read again.

## The times, beside git and tar

A call pays for what it changes, and hardly for the size of its directory. These times are from one run of `python benchmarks/directories.py --peers`, as a client sees them. A cluster with three ledger members shared one disk and a busy 32-core machine. Git and tar wrote one local copy.

| files, and their size | 20, 1 MB | 400, 4 MB | 7,000, 72 MB | 50,000, 1 GB |
|---|---|---|---|---|
| Added to a call that changes nothing (median) | 5 ms | 4 ms | 4 ms | 3 ms |
| Added to a call that edits one file (median) | 13 ms | 24 ms | 15 ms | 12 ms |
| `git add` and `git commit` of that edit | 37 ms | 26 ms | 78 ms | 354 ms |
| The first save | 0.09 s | 0.21 s | 0.85 s | 8.1 s |
| The same with git; with tar and zstd | 0.08; 0.05 s | 0.31; 0.08 s | 3.1; 0.4 s | 26; 6.5 s |
| A restore, once the sandbox's loss is settled, which takes about 5.5 s | 0.04 s | 0.10 s | 2.6 s | 12.5 s |
| The same with git; with tar and zstd | 0.02; 0.02 s | 0.09; 0.04 s | 2.2; 1.5 s | 14; 11 s |

In a directory of 500 files or more, Stoker finds changes with inotify. A node takes at most a quarter of `fs.inotify.max_user_instances` and `max_user_watches`, which is often 32 directories. Past that, or off Linux, a call scans its whole directory, which takes 0.9 s for 50,000 files. So raise those settings on a sandbox with many large directories.

A call that deletes over half of what is stored saves the rest again, so that the space is freed. A file that changes during a save is read up to three times. A sandbox removes what a crashed one has left on its machine within 30 s.
