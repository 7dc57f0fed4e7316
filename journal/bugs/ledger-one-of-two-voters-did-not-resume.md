# A rescued ledger with two voters stopped at a restart

**Found by** a tester of the ledger.

**How it showed.** After `force-start --alone`, a second member joined at a new address. The first was then restarted with the new file, as the manual says. It waited for the third member, which had no seat, and nothing committed.

**Cause.** The stopping supervisor had the old file, so it left its token with nobody. Behind that, every rule counted the members of the file, and not the voters. With five in the file and two voters, no restart could have resumed, since it needed two witnesses.

**Fix.** With exactly two voters, every write and every election needs both. So a partner that has run since its data was checked holds all that was confirmed, which is all that a barrier shows. A stopped member asks such a partner for its membership and its commit index, and resumes if its own log reaches that index. It needs no token, so this covers a power cut too. It also covers a ledger of three whose dead member was removed with `stoker ledger replace`.

The partner's list could be out of date if a third voter had been promoted. But that one was a learner first, and the entry that promotes it tells the partner that the learner's entry is committed. So the partner must have applied all that it knows to be committed, and list no learner.

Reading the code showed a second way to stop. A node with the old file took the two voters for another cluster, since only one of the two was in its file. One of two is now enough.

**What was rejected.** Reading the file again at a stop, which mends neither five members nor a crash.

**Cost.** None in a ledger with all its voters, but for two calls in each round of waiting. If both voters stop, they still wait for every member of the file, or for `force-start`.

**Tests:** the last two in `tests/ledger/test_rescue.py`.
