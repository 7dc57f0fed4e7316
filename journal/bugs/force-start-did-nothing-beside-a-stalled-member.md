# `force-start` did nothing beside a stalled member

**Who found it.** A tester of the ledger.

**How it showed.** One member ran and committed nothing, and another lost its power. Forcing that one had no effect until the stalled one was stopped.

**Cause.** A majority that was said to run always outweighed the operator, in case this member merely could not reach it.

**Fix.** The reports carry each member's index, which rises every second under a working majority. If none has moved for ten seconds, the operator's word counts. A start alone still needs the others to be stopped.

**Cost.** None.

**Test.** `tests/ledger/test_evidence.py::test_an_operators_word_counts_beside_a_member_that_cannot_commit`.
