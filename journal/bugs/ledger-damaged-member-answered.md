# A damaged or diverged member answered clients

**Found by** a tester of the ledger. The flaw in defragmenting was known from etcd's changelog.

**How it showed.** One flipped bit in a member's file turned "1000 euros" into "9000 euros" once it led. A follower that was sent a copy while it defragmented later resumed on its old file, and 3,601 events read as none.

**Cause.** Nothing checked the file that the log is applied to. A disk was judged by its log's length.

**Fix.** There are two parts, since a checksum cannot see what is missing and a comparison cannot run at every read.

- The ledger's clients store a checksum of key and value, and check it at each read. It sits below the encoding, so guards, backups and types are untouched. A guard is sent in the new form. If it fails, the same transaction returns what is held, and it is sent again if only the form differed.
- A supervisor compares its member's revision and `HashKV` with a majority's at each start, every ten minutes on followers, and when a client sees damage. Clients ask the supervisor before they use a new connection. A joiner does not copy an unchecked leader. Where members differ, checksums outweigh numbers, since damage may have been copied.

A member also defragments only just after it has committed an entry, when it is not due a copy.

| Considered | Why not |
|---|---|
| zstd's checksum | It misses rows, heads and keys |
| etcd's check at start | It blames the member that starts, even if the running one is wrong, and is skipped once the revision is compacted |
| A "checked" mark in the ledger | A full ledger takes no put |
| Hashing the leader regularly | It applies no write meanwhile |

The revisions must be compared too. A stale file has the right hash at its own revision. A diverged member also answers with a low revision, which made a supervisor's own client give up for good, so supervisors no longer apply that rule.

The supervisors' own values have no checksum, since earlier releases read them. So a member that one peer's copy would send away asks the other peers too.

**What is left.** A value of format 1 or 2 that rots under the running leader has no checksum. It is found when that member next restarts, follows, or is compared with.

**Cost.** Ten bytes, a hash and a copy for each value written or read, which touches every step and was not measured. One HTTP request for each connection. A member serves later by the time that it takes to hash its file. **Tests:** `tests/ledger/test_damage.py`, and the damaging rounds of `tests/ledger/test_random_faults.py`.
