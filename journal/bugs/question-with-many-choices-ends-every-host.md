# A question with many choices ended every host

**Who found it.** Two testers, of the blob store and of sessions' histories.

**How it showed.** One `ask_user` with 60,000 choices ended its host, and then each host that took the session over, also after restarts.

**Cause.** Whether a record went to blobs was decided by its `weight`, which lists the fields that were expected to be large. It left out a question's schema, so the commit passed the transaction's limit.

**Fix.** A record is spilled by its encoded size, so a field that is added later counts by itself. Its stub drops the schema, the stop string and the reason for finishing. Halts and loose ends can be spilled too, and a stub is queued at its real size, since it may name thousands of a directory's blobs. Redefining `weight` would have been wrong: stored histories hold sums of it, and subtract from them later.

**Cost.** Each small record is encoded once more. Spilled halts and loose ends need format 5.

**Test.** `tests/host/test_record_sizes.py` makes each field large in turn, and `tests/host/test_containment.py` answers such a question after a takeover.
