# An empty member voted before it had the blobs

**Who found it.** A tester of the blob store.

**How it showed.** An emptied member voted within seconds. With a member that had missed a write, it made a majority that committed and had no copy of a confirmed value.

**Cause.** Promotion asked only etcd whether the learner had caught up.

**Fix.** `RaftMembership.promote` first asks the member's blob server. The plain `caught_up` would never hold after a start alone, since it waits for members that are lost. So only members that have a seat are awaited.

**Cost.** A rejoin takes as long as copying the blobs, and a member with no room for them never votes. A member that keeps its etcd data and loses only its blobs has [its own entry](a-member-voted-after-losing-only-its-blobs.md).

**Test.** `tests/ledger/test_majorities.py::test_an_empty_member_votes_only_once_it_has_the_blobs`.
