# A member with a proof waited beside one that ran but could not commit

**Found by** a tester of the ledger.

**How it showed.** One member had a stalled disk or one cut link, and the other two committed. One of those was restarted cleanly, or lost its etcd. It then waited, since "a majority is running", and nothing committed.

**Cause.** The witnesses were asked only if the reports showed no majority running. A report does not say whether its member can commit.

**Fix.** They are asked whenever the barrier has failed beside such a majority. That allows no new start: the same one was already made if the useless member's report was lost on its way.

**Cost.** None. The member first waits for one barrier to fail. One that has no proof still waits until the fault is mended.

**Test:** `test_a_proof_counts_beside_a_member_that_runs_but_cannot_commit` in `tests/ledger/test_evidence.py`, which also tries an old disk. `test_a_member_that_has_reported_its_stop_no_longer_starts_on_its_own_word` used this stall to hold its member back. It now takes the witness's token away instead, and asserts the same. A second reader saw that it then no longer covers an unspent proof whose witness is silent, so `test_a_proof_does_not_count_while_its_witness_is_silent` does.

**The same stall holds `force-start` back, and that stays open.** We let the word count once the member's barrier had failed for 10 s beside a running majority. The next tester lost a whole ledger by it. A member with its disk from before a restore could not reach the others' client ports, so its barrier failed while they committed twice a second. It was started on the word, won the election, and both healthy members copied it. A failing barrier shows only that this member cannot commit. The change was undone. Checking that the majority's index stands still and that it has the same founding would close those two ways, but we did not want a third rule where a mistake erases everything. Stopping the stalled member lets the word count.
