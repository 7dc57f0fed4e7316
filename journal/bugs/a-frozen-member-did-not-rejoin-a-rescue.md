# A frozen member did not rejoin after a rescue

**Who found it.** A tester of the ledger and of cells.

**How it showed.** A member was frozen while another was started alone. When it thawed, it claimed that it had still been committing, and waited for an operator.

**Cause.** The growth of its log was dated when the supervisor saw it, which was after the thaw.

**Fix.** Growth is dated by the request before the one that showed it.

**Cost.** After a freeze of under 30 s the member still waits, since it cannot tell that from a partition. A majority that meets the rescuer within a second of a long freeze now gives way to it.

**Test.** `tests/ledger/test_objections.py::test_what_a_member_committed_before_a_long_freeze_is_not_recent`.
