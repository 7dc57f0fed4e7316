# A member's return, and its disk

A member that was away for 40 s should be back within 15 s, with its blobs. [On real machines](production-on-machines.md#the-log-in-frames) it voted after 5 s, and was sound after 18. Beside a million resting sessions and 31 GB of blobs it took 48 s, of which about 10 went on reading 2 GB as it started, and much of the rest on two copies at about 100 MB a second. None of the changes below has been measured on those machines.

## The limit

It lacks 0.9 GB of frames and about 0.4 GB of blobs. A disk that takes 280 MB a second needs 5 s for those. It must also list its own files, which is some 0.4 GB of folders and inodes for a million.

## Frames

`benchmarks/log_load.py` now says when each stage of a return ends. These are single runs at half of a full cell's load, on four cores of a busy machine, with no blobs and a warm page cache.

    python benchmarks/log_load.py frames --scale 0.5 --processes 2 --warm 60 --steady 5 --faults away

| | etcd is level, s | It has its frames, s | Commits meanwhile, p50 and p99, ms |
|---|---|---|---|
| Before | 2.9 | 7.8 | 16, 81 |
| It copies while it loads its old files, newest first | 2.1 | 7.4 | 19, 72 |
| And it has two copies under way from each peer | 1.4 | 4.8 | 13, 76 |

The machine was quieter for the last row, as etcd's time shows, so not all of its gain is the change's.

The server used to read all its old files before it asked for anything, although after 40 s nobody needs two thirds of them. I expected that to be most of the time. With a warm cache it is not, but after a power cut it is 1.5 GB from the same disk that the copy writes to. Loading now gives way to copying for up to 15 s, unless the files hold something that is wanted.

The copy itself was waiting: a peer read 2 MB, the member synced it, and only then asked for more.

## A million blobs

A blob server lists its files and checks their sizes before it answers anything. That took 12 to 17 µs a file with a warm cache, one system call after another. Its six helpers now do the listing and checking, while it builds its index.

| 200,000 files, warm, on four busy cores | Two runs, s |
|---|---|
| Before | 3.5, 2.4 |
| With helpers | 1.5, 1.3 |

So a million still take 6 s or more. A cold disk should gain more than that, since six reads are then under way, but I did not measure one. Comparing with a peer then lists all that it has, since 40 s of writes touch all 1,024 buckets, and takes about 1.5 s of CPU for each million and peer. **So 15 s is in doubt at that size.** The next step would be an index that is saved, and a comparison of only the newest generations before the whole.

## Deleted blobs that came back

A member that had been away held 1 to 2 GB more than the leader. I had taken those for deletions that it missed, but hosts already repeat those. They were the ones that it had *made*. A deleted file stays for two minutes, and only memory says that it is deleted, so a restart takes those two minutes back until a sweep.

| Option | |
|---|---|
| Note deletions on the disk | A member that is forced back to an older ledger must forget them, which a restart now does for free |
| Ask the peers what they have deleted | It may delete only what its own etcd has freed, and its blob server does not talk to that |
| **A host repeats its last two minutes of deletions when it finds that a member has restarted** | Chosen. It uses the path of missed deletions, with the same checks |

## A slow ledger that has lost a member

With the leader away, a full cell's etcd became slow. Hosts took each timeout for a lost leader, moved on to the dead member, and sent their writes again. They allowed more time only after six timeouts. A timeout now starts a survey of the members. If the same one still leads, the deadline doubles at once, and a silent member is passed over. In a test whose writes need a second, that took 6 tries and 2.4 s in place of 12 and 5.4.

## Why 25 GB of blobs need a disk of 50

[The manual](../docs/ledger.md#what-a-member-needs) has the sum. Only 28 GB of it is ever written. The rest is kept free, so that a full store can still delete, a large tenant cannot take a small one's room, and etcd can grow to its quota.

The last of those is 12 GB, and was kept even on a disk that only blobs use. It no longer is. On a shared disk it stays, although frames keep etcd's file under 1 GB, because every commit goes to etcd whenever frames cannot be written. A lower `quota_bytes` is the way to have it back.
