# Fast forks

## The problem

Twelve forks of 3,000 files took 9.2 s, and a rewind 0.17 s. The targets are 1 s and 0.1 s, and 1 s for a fork of 1 GB on a sandbox that has its base.

## The limit

A fork must either create every file, or find them already there. These are times for twelve times 3,000 files on three busy cores, with no Stoker:

| How | s |
|---|---|
| Create them on ext4, in a fresh folder | 1.5 |
| The same, just after many deletions | 3.9 to 4.8 |
| The same, with each folder's files in block groups of their own | 1.4 |
| Create them on tmpfs | 0.8 |
| Twelve overlays, each scanned once | 0.4 |

Each fork's first command also starts a container, which takes 0.11 s. So on three cores, a design that creates the files cannot take 1 s.

**Overlays lost.** Without root, an overlay cannot rename a folder of its base, and fails with `EXDEV`. `mv` then copies, but `os.rename` and many build tools do not. Hard links lost too, since a program that writes in place would change every fork. This disk has no reflinks.

## What was built

- **Helper processes unpack large directories.** Threads had taken turns at the interpreter's lock. Forks that want the same pack at once share one fetch.
- **Each directory is marked as the top of a tree.** Ext4 without a journal avoids inodes that were freed in the last seconds, and searches past them one by one. The mark sends a new directory to other block groups.
- **A session's ended directories are kept as spares.** A later fork takes the nearest, and is then a rewind of it. A spare never passes to another session, because a program may have left in it what no scan sees.
- **Packs are compressed in frames of 512 KB.** A rewind of 21 files spent 0.13 s on fetching and decompressing four whole packs.

## Measured

`benchmarks/checkpoints.py`, on 3,000 files of 60 MB, with the whole cluster on three cores of a machine whose load was 20 to 80. Each column is one run, with medians of five. A fork's time includes its first command.

| | Before | Now | Worst now | Target |
|---|---|---|---|---|
| A rewind of 21 changes | 0.36 s | 0.125 s | 0.18 s | 0.1 s |
| One first fork | 1.46 s | 0.96 s | 1.45 s | |
| One fork from a spare | | 0.26 s | 0.34 s | |
| Twelve first forks | 10.0 s | 3.4 s | 6.7 s | 1 s |
| Twelve forks from spares | | 1.65 s | 1.8 s | 1 s |
| Stored by each | 188 bytes | 188 bytes | | 10 KB |

**The times still miss their targets.** The runs were hours apart, and the old code has also given 0.17 s for a rewind and 0.8 s for one fork. So only the gain for twelve forks, and that of spares, is larger than the noise. Nothing was measured on quiet cores, and a fork of 1 GB was not measured.

## What is left

1. A session's first forks still create every file. Spares that are made ahead of time, or shared by a tenant's sessions, would help templates most.
2. A container's start is most of a later fork. It could begin while the files are being written.
3. Reflinks, on disks that have them.
