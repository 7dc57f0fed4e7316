# The pass that adds checksums paused every session of a nearly full ledger

**Found by** a tester of upgrades, as a lead: after an upgrade from 0.3.0 at 85% of the quota, clients got 503.

**How it showed.** On three members and two hosts, with a quota of 64 MiB and a backup held up for 25 s, the ledger went from 85% to 92% with almost no load. All sessions paused, and the growth went on until the backup ended.

**Cause.** The pass rewrote a tenth of the quota a minute, and trusted compaction to keep up. A backup holds compaction back.

**Fix.** In a ledger that is over two thirds full, the pass waits for compaction after each 128th of the quota, and before it takes over from another host. The same run then stayed between 86.3% and 86.5% during the backup, and refused nothing.

**A wrong guess.** I took the pass for the cause of all the 503s. Those of the first 5 s have another, and the release of format 2 has them too: see `open-sessions.md`.

**Test.** `test_the_pass_waits_for_compaction_in_a_ledger_that_is_nearly_full` in `tests/ledger/test_sealing.py`.

**Cost.** The old values of such a ledger get their checksums later.
