# Checkpoints that sessions share

## The problem

[A checkpoint](checkpoints.md) could be forked only in its own session, and its name never moved. So each of 1,000 sessions cloned and stored the same repository. The blob store already had [links](blob-links.md), and nothing used them.

## What was built

**A pin holds a rewind's files.** Before the host sends a fork or a rewind, it commits a `Pinned` record with the manifest and the blobs. The rewind's entry, or its cancel, ends the pin. This costs one commit, which is why it lost before. But once names can move and belong to other sessions, a drop that waits no longer covers every way in which files can go. A pin also gives every attempt the same files.

A pin of one of the session's own names is resolved when it is applied, and not when it is proposed. So it cannot hold what an earlier record in the same commit has given up.

**For another session's name, the host first makes links.** It asks that session's owner, in any cell, which checks the tenant and lists the blobs. The owner promises nothing and records nothing. Each link is either durable or refused, and after a refusal the host asks again. So no record spans two sessions, and an origin can be deleted at any moment. Links that no commit names are swept like any other blob.

**A name can follow an object.** `Cls.kept("main")` sets the name, and each later entry of that object moves it, with no record of its own. When the agent ends, the object is saved once more.

**Everything else keeps the sharing.**

| Part | How |
|---|---|
| A session's limit on blobs | It counts distinct bodies, so forks are free |
| A tenant's quota | Each host counts a linked body once for the tenant, from the link's commit. It first counted only rows, which left a minute's gap. One count for the whole cluster would need hosts to exchange lists of bodies |
| A backup | It writes a body once, and lists its other names |
| A restore, a move, a fork from another cell | They try a link first, and send bytes only if the cell lacks the body |

## How it is checked

The simulator's check of custody learned about links first. It catches four sabotages: using the origin's names, confirming links that were not made, freeing links as unneeded, and deleting a body with its first name. Two more remove the check of the tenant and the counting of pins.

The audit's probe `checkpoints_through_power_cuts` runs real nodes on a disk of its own, which it shuts down without a flush. After five cuts and 59 forks, all 42 confirmed names restored exactly, no tenant got another's files, and deleting every session freed every blob. `shared_checkpoints` found the same after 66 forks among kills, an emptied member, moves between cells and a restore. Each has passed once.

Those probes compared only the bytes of a dozen files, and made no rewind. Each session now also has a tree of 700 files with a hard link, which sandboxes clone. It forks that, spoils the fork, rewinds it and exports a file. Every path's mode and time are compared too, and the sandboxes' directories must be gone at the end. Both probes passed in their one run, after 51 and 43 forks. `shared_checkpoints` failed when a clone was made to lose one nanosecond (`--without clone-times`).

A tester found two bugs in the first version, which are fixed:

- After a rewind, a cancelled call lost its work. The new worker had never learned that its class keeps such work.
- A followed name missed what background programs and cancelled calls had written. Hence the save at the agent's end.

## Measured

In one run of `benchmarks/templates.py`, 300 sessions began from a template of 200 MB in 3,000 files, and each wrote one small file. After the template's deletion, a member's blobs took 1.017 times one copy, which is 70 MB once compressed. Each session added one block of 4 KB. A later run of 1,000 sessions, on ext4, gave 1.057 times, against a target of 1.1. The ledger's own records are not counted.

## What is left

1. The seeded trials of the whole system still have no directories. `tests/host/test_shared_checkpoints.py` has seeded trials of its own.
2. A fork waits while its template's cell is down, even if its own cell has the bytes.
