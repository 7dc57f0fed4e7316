# A backup's lapsed hold could keep a full ledger from being compacted

**Found by** a code review of the change that gave each backup its own hold.

**How it showed.** In reading only, and then in a test with a ledger that refuses the delete.

**Cause.** The leader deleted lapsed holds before it compacted, and a failure of the delete ended the pass. Over its quota, etcd 3.4 refuses every transaction, even one that only deletes. A backup cannot renew its hold on a full ledger, so the hold lapses just when compaction is the only way out.

**Fix.** A lapsed hold holds nothing, whether or not it can be deleted. **Cost.** None.

**Test:** `test_a_full_ledger_is_compacted_though_a_lapsed_hold_cannot_be_deleted` in `tests/ledger/test_upkeep.py`.
