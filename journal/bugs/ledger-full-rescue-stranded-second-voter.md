# The rescue of a full ledger stranded its second voter

**Found by** a tester of the ledger.

**How it showed.** After `force-start --alone` of a full ledger, the member that joined was taken for a disk from before the rescue at its next restart. Nothing committed, and its message advised moving the rescued disk away.

**Cause.** While etcd's space alarm is up, the write of the rescue's mark is refused. The member went on to its check all the same, and a waiting member copied it and stamped the unmarked founding. Had all members joined by then, the rescued one would have dropped its own mark too.

**Fix.** A member that was started alone is not checked until the ledger has the mark. Clients and joining members already wait for the check. Its upkeep still runs, and lifts the alarm, since every start has a limit a quarter above the file's size. A joining member also waits if no member gave its status, where it used to find no leader to ask and go on.

**What was rejected.** Amending the joiner's stamp later leaves a time in which a restart strands it. Clients could also have filled the ledger again before the mark was written.

**Cost.** A full ledger serves about a second later after a rescue.

**Test:** `test_the_member_that_joins_a_full_rescued_ledger_has_its_mark` in `tests/ledger/test_rescue.py`.
