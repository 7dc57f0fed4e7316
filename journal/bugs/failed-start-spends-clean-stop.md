# A silent supervisor kept a restarted member out, and cost it the proof of its clean stop

**Found by** a tester of the ledger.

**How it showed.** With one supervisor paused, a member that had been stopped cleanly waited without end. When the paused member then died, nothing committed.

**Cause.** A member that resumes takes its tokens back from every possible witness. It took the real witness's token first, and only then found that the other did not answer.

**Fix.** It first asks the witnesses that its disk names. If they hand back the token for this very log, no other token can ever be used, and it starts.

**What stays open.** If the named witness has died, the other member's copy of the token cannot stand in for it. I tried to argue that it could. But a witness that is only cut off looks the same, and it would later vouch for an old image of the disk, after the member had confirmed writes with the third.

**Test.** `test_a_stopped_member_resumes_on_its_witness_while_a_supervisor_is_silent` in `tests/ledger/test_strays.py`.
