# Two restores that failed with the wrong words

**A repeat said "in use".** A restore that was killed after its last write was whole, but a second run told the operator to wipe the ledger.

The first design stored the backup's digest under a key of its own, and reported success whenever it matched. That would have given a wrong answer: an operator who restores Monday's backup, runs for a week and restores it again to go back would be told "restored", with the week's data still there. So the digest must end with the ledger's first use. It is now stored as the membership's version, which the first node to enrol replaces, and which `up` and `dev` delete as they start. A repeat succeeds, and writes nothing, only if that is the one key about running nodes. No node needed new code.

**A backup over the quota ended in etcd's own error.** On three members, one at 112% of `quota_bytes` was restored, one at 136% only at the second try, and one at 200% not at all. The restore now adds up each ledger's keys and values before its first write, and refuses more than the quota, which costs one more pass over the file. That also refuses the backup at 112%, whose cluster would have started with every tenant paused. etcd's own limit is a quarter above the quota, which is the room for its overhead. The message asks for twice the size, since hosts shut the door well below the quota.
