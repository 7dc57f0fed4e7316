# A node that reached one member could not write blobs

**Who found it.** A reader of the blob store's design.

**How it showed.** A host or sandbox that was cut off from two members of three kept its work, and its large values and saves waited until the cut healed.

**Cause.** etcd passes a commit on from any member, so the node looked healthy. Blobs went to each member directly.

**Fix.** A client that reaches only a minority has one of those pass its requests to the others, and keeps trying the direct way. A write still counts only once a majority has synced it.

**What did not work.** Having the node give its work up was not built. A sandbox would lose its running calls, and it cannot tell its own cut from an outage of the store.

**Cost.** Nothing while a majority is reached. Deletions still need each member's etcd, so that node's garbage stays until the cut heals.

**Test.** `tests/ledger/test_blobs.py::test_a_client_that_reaches_one_member_uses_the_others_through_it`.
