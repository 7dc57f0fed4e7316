# Fast forks

## The problem

Twelve forks of 3,000 files took 9.2 s, and a rewind 0.17 s. The targets are 1 s and 0.1 s, and 1 s for a fork of 1 GB on a sandbox that has its base. A first design brought those to 3.4 s and 0.125 s. This entry tells of both, and the second is what stands.

## The limit

A fork must either create every file, or find them already there. These are times for twelve times 3,000 files of 60 MB on three cores, with no Stoker:

| How | s |
|---|---|
| Create them on ext4, on a very busy machine | 1.4 to 1.5 |
| The same, just after many deletions | 3.9 to 4.8 |
| Create them on tmpfs, on that machine | 0.8 |
| Twelve overlays, each scanned once, on that machine | 0.4 |
| Create them on ext4 from C, on cores that nothing else used (`benchmarks/fork_floor.c`) | 0.43 to 0.62, and once 0.86 |

**From the first rows I had concluded that no design which creates the files can take 1 s. The last row shows that was wrong.** The kernel needs about 1.4 s of CPU for all twelve. Stoker was using about 9, so the limit was its own Python and not the writing.

## The options

| Option | What it gives | Verdict |
|---|---|---|
| An overlay, in the jail's namespace or the node's | A fork in constant time and room | Lost. Without root it cannot rename a folder of its base, and fails with `EXDEV`, which `os.rename` and many build tools do not survive. A write also parts two hard links. With root both can be mended, but sandboxes should not run as root, and a method outside the jail must see the same files. Not built |
| Hard links to a base | About 10 µs a file, by my estimate | Lost. A program that writes in place would change every fork |
| Helper processes that each run the Python unpacker | 10.0 s became 3.4 | Built first, and now deleted. Each decoded the manifest, planned, unpacked and scanned for itself |
| Copies that are made ahead of time | No wait, if there was idle time | Not built. A planner forks the moment it has its checkpoint, and a guess costs a whole copy |
| Sessions placed by their base | Saves one fetch for each sandbox every ten minutes | Not built. A session's forks are on its sandbox anyway |
| **One plan for all forks, taken by C from a base on the sandbox** | Below | **Chosen.** It needs no privilege, and a fork is an ordinary folder |

## What was built

- **A base.** It is the lower layers of a stack, without the small ones on top. Its packs lie decompressed in files with no name, so a crash leaves nothing and no tool can change them. A restore keeps no base, since it would need twice the room for one use.
- **A plan.** Python turns the base's manifests into one list of steps for each pack, once. `_cloning.c` takes those in threads, without the interpreter's lock. It also watches and stamps each path, so no first scan is needed.
- **The rest is a rewind.** Links, pipes, extended attributes, excluded paths and the upper layers are marked as changed, and the routine that undoes a failed call makes them. So the C knows only plain files and folders, and a tree that is mostly hard links is as slow as ever.
- **A clone waits up to 20 ms at its end,** so that any later write gives its file another time. Otherwise the first save would have to hash every file of those 20 ms.
- **Reflinks come with `copy_file_range`,** since a piece begins at a block of its pack's file. On XFS in a loop device, a fork of 1 GB took 87 MB of the disk in 0.7 s, and twelve of 60 MB took 160 MB in 0.9 s. That is no faster than ext4's copies, since the time goes to the inodes.
- **Each directory is marked as the top of a tree.** Ext4 without a journal avoids inodes that were freed lately, and searches past them one by one. The mark sends a new directory to other block groups. The search still took 1.2 s of CPU in one profile of twelve forks.
- **A session's ended directories are kept as spares.** A later fork takes the nearest, and is then a rewind of it. A spare never passes to another session, because a program may have left in it what no scan sees.

With the files out of the way, a fork's first command was the larger cost. Its jail started four Pythons: two launchers that hold a program back until it is under the lease, the first process, and the helper that seals its mounts. The jail's programs do nothing for a call until they are told to, so they now need no launcher. And every worker computed the digest of the app's code anew, which was 37% of a workspace's worker in a profile. That is now done once, before workers are forked.

### Rewinds

A rewind of 21 files once fetched and decompressed four whole packs. Packs are now compressed in frames of 512 KB, and a member hands out spans of a blob (`Blobs.peek`). Those cannot be checked against the blob's name, so the reader checks each piece against its own digest. On any doubt it fetches the whole pack, which is also what makes the member notice its damage. A rewind thus costs the same in a checkout of 1 GB, where it would have fetched about twenty packs.

## What each change gains

These are single runs or medians, on three cores of a machine whose load was 20 to 45, so differences of under a fifth are noise.

| Change | Figure | Before | After |
|---|---|---|---|
| Bases, plans and C | Twelve forks of a template | 3.1 s | 1.6 s |
| | One | 0.82 s | 0.20 s |
| No launchers, cached bytecode, and the digest made once | Twelve | 1.6 s | 1.3 to 1.6 s |
| Cached bytecode alone | A jail's CPU | 88 ms | 62 ms, on a quieter minute |
| Spans of blobs | A rewind | 68 ms | 54 ms |

Without a cluster, and with the base at hand, twelve clones took 0.64 to 0.84 s, beside 0.53 to 0.86 for the floor in the same minutes. One of 1 GB in 20,000 files took 0.44 to 0.53 s, and 1.7 s with its base to make.

## Measured

`benchmarks/checkpoints.py`, with one round in each run, on a quiet machine of 32 cores with ext4. Commits 52fc88fb and 8b820446 ran in turn, three times each. The whole cluster shares the cores, and a fork's time includes its first command. Each cell has the median and the range, and bold is a miss. One run of the old code timed out before its 1 GB had ended.

| Seconds | Before | Now | Target |
|---|---|---|---|
| Twelve forks of a new checkpoint, on 32 cores | 1.76 (1.61 to 1.95) | 0.73 (0.72 to 0.75) | 1 |
| The same in another session, whose sandbox has the base | 1.75 (1.70 to 1.84) | 0.56 (0.55 to 0.58) | 1 |
| The same from that session's ended forks | 1.22 (1.20 to 1.28) | **1.15** (1.03 to 1.30) | 1 |
| Twelve forks of a new checkpoint, on three cores | 2.10 (2.09 to 3.34) | **1.30** (1.29 to 1.44) | 1 |
| The same in another session | 2.24 (1.73 to 3.07) | **1.37** (1.16 to 1.50) | 1 |
| The same from its ended forks | 1.46 (1.02 to 1.52) | 0.96 (0.90 to 1.02) | 1 |
| A rewind of 21 changes, on three cores | 0.084 (0.083 to 0.131) | 0.063 (0.060 to 0.064) | 0.1 |
| The same in 1 GB of 20,000 files | 0.155 and 0.169 | 0.075 (0.075 to 0.078) | 0.1 |
| One fork of that 1 GB as a new checkpoint, on three cores | 2.93 and 2.94 | 2.56 (2.46 to 4.62) | |
| The same on a sandbox that has its base | 3.46 and 3.48 | **1.25** (1.15 to 2.74) | 1 |
| The same from an ended fork | 0.32 and 0.38 | 0.33 (0.25 to 0.33) | 1 |

The floor for twelve on three cores was 0.40 to 0.48 s in the same runs. Each fork stored at most 191 bytes. The old code's 3.4 s had been taken on a busy machine, so a part of that was the machine.

**On 32 cores, spares were slower than new clones.** I put that down to twelve threads that each list every folder for excluded files, and pass the interpreter's lock about. Those now take turns, but that has not been timed on many cores. The fork of 1 GB takes over twice as long in the cluster as by itself, which I have not traced.

## What stands in the way

In one profile of twelve forks, each cost this much CPU beside its files: 53 ms for bubblewrap and the jail's first process, 23 for the helper that seals, 33 for its worker, and 42 for the host and the ledger. That is 1.8 s in all, and the files need 1.4 at the least. So three cores cannot do it in 1 s while a jail starts Python twice.

1. The seal is three system calls, which C could make in a millisecond. The first process spends about 15 ms on imports.
2. A jail could start while its files are being made. That would save time only where cores are idle.
3. A new checkpoint's packs are fetched back from the members, though its sandbox has just written them.
