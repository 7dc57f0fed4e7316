# Checkpoints, forks and rewinds

## The problem

A planner could not give each developer its own copy of a checkout without cloning it again, which took about 7 s and stored 60 MB for each. A turn could not be rewound, and a failed session's files were deleted. A directory is already a stack of layers that never change, so a copy needs only a second holder of those layers. The work is in who holds them, at every moment.

## What was built

**A checkpoint is a name in the session's history** (`History.kept`), with a manifest and the numbers of its layers. Compaction frees a layer only when no snapshot and no name needs it. The row lists the same blobs as before, so quotas, sweeps, backups, moves and deletion needed no code.

**The value is a session's id and a name**, and says nothing of blobs. So a later release can let another session use it with no change to programs. The name is 96 bits from the agent's own generator of ids, which is seeded by the session's uid. A value from an expired session thus means nothing to a new one with that id. A name is used once, and its files never change.

**A checkpoint is a call that does nothing, and its name rides in that call's entry** (`Holds.checkpoint`). So it takes its turn among the object's calls, includes what background programs have written, and commits with its layers.

**A fork is a rewind of a new object.** The host sends the call with the checkpoint's manifest (`Target.files`). The sandbox ends the object's process, marks the paths of the layers that the two stacks do not share, and then runs the routine that undoes a failed call. So it writes only what differs.

**A drop waits.** A rewind holds no layer until its entry has committed, which may be minutes after it was sent. So:

1. The host puts a drop off while any agent has an open rewind to that name, and while agents are still replaying, since an earlier owner may have sent one.
2. Once a drop is proposed, the host refuses new rewinds to that name.
3. An agent's drop waits for its own rewinds that are queued behind another call, which the host has not heard of.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| A `Kept` record beside the call's entry | A commit can end between two records. With the entry first, an agent has a value that names nothing. With the name first, it needs blobs that no record lists yet |
| A field in every `Entry` | Each plain step would pay for it. `Holds` is only on objects' entries |
| Let a drop go first, and fail the fork | The sandbox may find a blob missing first, which parks the session |
| A record that pins the layers before a rewind is sent | One more commit for each, and pins to clean up after a cancel |
| A drop as a step that the host answers | Waiting drops would fill a session's room for steps, ahead of the rewinds that they wait for |
| Methods named `checkpoint` and `rewind` on `Workspace` | They would clash with released programs' own, and other classes with directories would lack them |

## How it is checked

The simulator's check of custody now reads each checkpoint from the log, and takes its blobs from the manifests themselves. Three sabotages are caught: compaction that ignores names, compaction that leaves out an ended agent's checkpoint, and a drop that does not wait, which parks the session. The second escaped at first. A small history is rewritten whole, so the test needed a large one before any record was left out.

A fingerprint has room for only eight kinds of call, so a drop's has a method's kind.

## Measured

`benchmarks/checkpoints.py`, on 3,000 files of 60 MB, with three ledger members and everything on three shared cores. The machine's load was 25 to 45, and changed between runs. Every fork and rewind was checked against a hash of all its files.

| Medians | As first built | With turns, two runs | Target |
|---|---|---|---|
| A checkpoint | 20 ms | 27 and 27 ms | |
| A rewind of 21 changes | 0.18 s | 0.21 and 0.17 s | 0.1 s |
| One fork, with its first command | 0.58 s | 0.88 and 0.80 s | |
| Twelve at once | 13.3 s | 12.2 and 9.2 s | 1 s |
| Stored by each | 188 bytes | 190 and 188 | 10 KB |

**So the bytes meet their target, and the times do not.** The first command after a rewind takes another 0.14 s, since its container is new. A fork of 1 GB was not measured.

**Large unpacks take turns** (`MANY_PATHS`). Twelve forks took twice as long as twelve single ones. Each is unpacked by a thread of the sandbox's node, with about ten short system calls for each file, and the interpreter's lock changes hands at each. The runs above are too noisy to show the gain, so I timed the unpacking alone, alternately, with blobs in memory:

| Twelve unpacks | s | CPU, s |
|---|---|---|
| All at once | 7.4 and 8.4 | 11.2 and 12.7 |
| In turns | 5.0 and 4.8 | 5.1 and 4.8 |
| Twelve of `cp -a` at once, one run | 1.3 | |

The cost is that a restore of over 500 paths can wait for a part of a much larger one. A lone fork never waits, so I put its slower time down to the load, but did not confirm that. Even `cp` misses 1 s on these cores, so no design that copies the files can meet the target here.

My first benchmark reported wrong hashes. It had made `/tmp` readable, which then made a workspace count that disk as its memory and stop its commands. That bug is fixed, and the benchmark now checks how each command ended.

## What is left

Later entries took up all that was left here: [other sessions and names that move](shared-checkpoints.md), [reading from outside](files-from-outside.md) and [fast forks](fast-forks.md). The first of those also replaced the waiting drop, as the rule that keeps a rewind safe, with the pins that lost above.
