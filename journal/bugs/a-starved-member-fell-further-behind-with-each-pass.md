# A starved member fell further behind with each pass of compaction

**Who found it.** The run of ten cells.

**How it showed.** One member fell 472,000 entries behind. It missed every deletion of blobs, so its disk filled.

**Cause.** The leader began a pass as soon as its own last one had ended. A host gave a deletion up at any member that could not commit within two seconds, and so did each later sweep.

**Fix.** Before a pass, the leader repeats its last request at each member. etcd answers that only after the member's earlier passes. If one that is up is late, the pass waits, for up to five minutes and while the ledger is under half full. A host also keeps the deletions that a member has missed, and sends them once that member has reached the revision that freed them.

In `experiments/starved_member/lag.py 0.1 240`, the follower was 60,000 entries behind and still losing ground before the change. After it, it was at most 18,500 behind, and 3,200 at the end. Each is one run on a busy machine.

**What did not work.** A hard bound was not built. etcd takes entries however few it has applied, and reads them all again at a restart. So the only bound is to keep the member stopped or to discard its disk, and both give up a whole log and a vote.

**Cost.** Two more entries in the log for each pass. Beside a starved member, the others keep up to five minutes of history: 1,650 MB in that run, in place of 680. A host keeps up to 100,000 names for a member that is away.

**Test.** `tests/ledger/test_maintenance.py::test_a_pass_waits_for_a_member_that_is_still_busy_with_the_last` and `tests/blobs/test_store.py::test_a_member_that_lags_deletes_once_it_has_caught_up`.
