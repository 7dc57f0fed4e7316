# A member that had just resumed was no witness

**Who found it.** A tester of the ledger.

**How it showed.** With one member frozen, two quick restarts of the others stopped the ledger in three of five runs.

**Cause.** A member kept tokens only once its data had been checked, since its own disk might be an old one. One that resumed on a proof is known to have a whole log, and the check is of something else.

**Fix.** Such a member is a witness from its start. Reading this also showed that a witness whose check was in dispute answered that it had no token, and had it again afterwards. It now forgets them all.

**Cost.** None.

**Test.** `tests/ledger/test_evidence.py::test_a_member_that_has_just_resumed_on_a_proof_is_a_witness`.
