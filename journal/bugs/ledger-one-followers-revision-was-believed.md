# A damaged follower spoiled backups, and made every node exit

**Found by** a tester of the ledger.

**How it showed.** One bit of a shard's head flipped under a running follower. Backups said "Saved" and held 20 of 105 messages. When the leader restarted, every node exited, saying that the ledger had gone back in time.

**Cause.** The value is a guard, so guarded writes failed on that member alone, and its revision fell behind. Nobody reads a follower, so this went unseen for up to 10 minutes. A backup took that member's revision and read the others at the same number. A node took one low revision as proof of a rollback.

**Fix.**

- Each second, a supervisor asks the members for their revisions, and then commits an empty entry on its own. If its revision is lower, all members check their data.
- A backup's hold has a random value. A majority must show that value at that revision, and each page is read together with it. A full ledger takes no hold, so there a majority must be at the same revision.
- A client that meets a low revision or a contradicted mark holds its calls and asks the others. It carries on only if a checked member has all that the client saw, and the suspect is behind that member or silent. With no answer it exits, as before.

**What was rejected.** Comparing revisions alone for the backup. The damaged member's revision keeps rising, so it soon passes any floor, and writes in flight hide a small gap.

**What is left.** Until the check ends, a new client that has seen no revision can still read an old value of an undamaged key from that follower.

**Cost.** Each member commits one more empty entry a second, and asks for each member's status. A backup needs a majority of checked members. A node on a rewound ledger whose other members are silent exits some seconds later.

**Tests:** the three on a follower that skips writes, in `tests/ledger/test_strays.py`.
