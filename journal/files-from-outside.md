# A session's files from outside

## The problem

Only an agent could see a workspace's files. To show a diff, an app had to wake the session, restore its directory and put the text in its journal. A parked or failed session's files could not be read at all.

## What was built

**The session's owner reads the blobs itself.** It decodes the manifests of the name's layers, finds the path, and fetches only the packs that hold it. No sandbox and no agent takes part, and nothing is written.

**A sleeping session's row lists its names.** So a read does not load the history. The row already listed the blobs, for sweeps and quotas.

**An upload is a checkpoint of one file.** Each part of 8 MiB becomes a layer, and one `Kept` record sets the name after the blobs are durable. So uploads needed no new rules for custody, backups or moves, and an agent can fork one. [Files by reference](files-by-reference.md) are built on that.

**A change has a request id**, and the session remembers the last 1,000. Otherwise a late copy of an upload could bring back a name that had since been dropped.

| Option that lost | Why not |
|---|---|
| Ask a sandbox | It needs a restore of the whole directory, and fails when sandboxes are down |
| Let clients read blobs | They would need the ledger's credentials, and the formats would become an interface |
| A table of uploads beside the checkpoints | A second kind of holder, with its own rules for every fault |

## Measured

`benchmarks/templates.py` reads one random file of a random sleeping session, from a directory of 200 MB in 3,000 files. In one run, with the cluster's data on tmpfs and three cores of a busy machine:

| | Median | Worst | Target |
|---|---|---|---|
| Just after the host has started, 5 reads | 47 ms | 58 ms | 50 ms |
| Later, 200 reads | 19 ms | 60 ms | 50 ms |

All the sessions share one template, so the later reads find its manifest cached. A session with files of its own is nearer to the first row.

A later run, with 1,000 sessions on ext4, gave 28 ms (41 at worst) and 15 ms (56). It came before hosts began to [fetch only a small file's frames](fast-forks.md#rewinds).

## Large manifests

A host decoded a manifest in one piece on its loop, and a thread would not have helped, since the decoder holds the interpreter's lock. A manifest is now stored in frames of 2,000 paths, and the host pauses after each. These are milliseconds of CPU in one run, with the blobs in memory:

| Paths | The first read: in all, and its longest slice | Before | Forgetting it, in one piece |
|---|---|---|---|
| 100,000 | 147, 12 | 114, 114 | 21 |
| 500,000 | 558, 36 | 491, 491 | 84 |

The longest slice is a dict that grows. Manifests that release 0.5.0 wrote are still one frame.

## What is left

1. A folder cannot be downloaded as one archive.
2. An upload that is cut short leaves its first parts under a random name.
