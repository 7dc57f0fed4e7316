# A new host read from a member that had skipped writes

**Who found it.** A tester who followed up the journal's suspicions.

**How it showed.** With one member down and another damaged, a restarted host lost an event that had been read, and reused its number.

**Cause.** A new client expected the lower of two revisions, and both sides of a dispute stayed in use.

**Fix.** With only two answers it expects the higher. In a dispute a member stays in use only against members that have never passed a check.

**Cost.** Two members that come to differ take no new connection until the third returns. Connections that are open stay so, and rely on the revisions that they have seen.

**Test.** The last two tests of `tests/ledger/test_majorities.py`.
