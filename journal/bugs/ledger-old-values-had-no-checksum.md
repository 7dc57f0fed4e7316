# Values of formats 1 and 2 had no checksum

**Found by** the developer who added the checksums, who left it as a known issue.

**How it showed.** A value kept its old form until it was next written, and a finished session's values never are. One flipped bit in such a value was returned as it stood.

**Cause.** The members' comparison does not cover this. There is nothing to compare with under `stoker dev` or with one member, and a running leader is not compared while the followers agree.

**Fix.** Once it is ready, a host makes one pass over each ledger and rewrites the bare values with their checksums. On etcd it reads each page from every member, and takes the value that a majority holds. So a damaged copy is overwritten, and is not certified. The write is guarded by the revision that last wrote each key, and by a cursor, `ledger/sealed`, which lets another host go on. On SQLite each batch is one transaction, and the file's `user_version` marks the end.

**What was rejected.**
- A guard on the value. A value may be 1 MB and etcd takes 1.5 MB a request. It would also fail on a damaged member alone, and so make the members differ.
- Leaving it to the leader's supervisor. Members are upgraded while the earlier release's hosts still run, and those cannot read a checksum.

**Cost.** Once after an upgrade, every value is read from each member and written again, at no more than a tenth of the quota a minute. A new or restored ledger is read once. After that a host's start costs one read. Damage that a lone copy suffered before the pass cannot be known, and gets a checksum.

**Tests:** `tests/ledger/test_sealing.py`. Folders that releases of formats 1 and 2 wrote, under `stoker dev` and `stoker up`, had no bare value left 8 s after the upgrade (about 790 values each), and gave the same events.
