# Old members stopped a rescued ledger for ever

**Who found it.** A tester of the ledger and of cells.

**How it showed.** A member was started alone, and a new member joined it. Two old members then thawed, and the rescuer was stopped again and again.

**Cause.** Objections were counted by name, even after a new voter had taken one of those names.

**Fix.** A rescuer hears objections only while its disk says that it is the one voter.

**Cost.** Of five members, three that were only cut off no longer stop a rescuer that the fifth has joined.

**Test.** `tests/ledger/test_objections.py`.
