# Sharing a layer's bytes through links

**The problem.** Every session stores its own copy of its repository. For a fork or a template to cost nothing, sessions must share blobs, and then someone must know when the last user has gone. Sessions are in different shards and cells, which share no transaction.

**Chosen: hard links on the members.** A layer's blob has a **body**, which is the name that it was first written under. Another session gives that body a name of its own, `SHARD/kSESSION.EPOCH.SERIAL.BODY`. The file system counts the names. So the rules for deletion stand as they were: a name belongs to one session and is used once, a majority has synced it before a commit names it, and it is deleted only after a commit has dropped it. The one new rule is that a member loses a body only with its last name.

An earlier study weighed pins in the ledger, templates that a tenant deletes, and content addresses with mark and sweep. Pins leak at crashes and cross cells, a template's deletion must find every user, and a sweep stops for one unreadable shard and races new references. None was built.

## What the store does

| Concern | Rule |
|---|---|
| A link | `Blobs.link` is a `put` without bytes. If too few members have the body, the client reads it from one and puts it. A link that races the last name's deletion is either durable or raises `BlobMissing` |
| A read | Any name with the body will do, so manifests are never rewritten |
| A put of a body that is there | It becomes a link. So a restore or a move keeps the sharing on the members' disks without knowing of it |
| Rot | A file is read before it is linked, unless it was since the member last compared its blobs. Otherwise a rotten file would be confirmed as a copy |
| Repair | Damage to a file marks all its links, and a member fetches one name of each body and links the rest |
| Space, and the daily check | Each counts a file once |
| A file with all the links that it may have, or a disk with none | The member makes another copy. Space is then counted too low by that copy, but the disk's own free room still limits writes |

Sharing is never by content, since xxh3 is not cryptographic, and equal files of two tenants must not meet.

## Measured

`benchmarks/blob_store.py links`, in one run on three real members on a busy machine. A fork of 20 MB in five blobs took 5.2 ms, and 15.7 at p99. After 1,000 forks and the origin's deletion, a member whose blobs were removed was back 4.5 s after its start, with 5,000 names in 5 files of 20 MB. Copies would take 20 GB.

The seeded trial of power cuts and spoiled disks now also hands layers from name to name. It catches a link that is confirmed without its body. It did not catch a link to a rotten file in 30 seeds, because it excuses the one disk that it spoils, so that rule has a test of its own.

## What is left

[Sessions now use the links](shared-checkpoints.md), and quotas, backups and moves keep the sharing. A member keeps a table of the bodies of all layers' blobs, which I estimate at 300 bytes a blob.
