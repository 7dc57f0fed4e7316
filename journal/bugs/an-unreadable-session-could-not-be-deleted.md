# A session that could not be read could not be deleted

**Who found it.** The developer who made such sessions park.

**How it showed.** Its id and its space stayed taken for ever, and its shard could not change cells if it had a sandbox.

**Cause.** A deletion first closed the session, which needs its history. So did giving up its sandbox.

**Fix.** An explicit deletion removes its row and chunks as they are, and revokes its binding, which the ledger holds under a key of its own. The record that cancels its part of the log now outweighs damage before it. If its row is damaged, only an operator may delete it.

**What did not work.** The first version deleted the bindings by a prefix, which also covers another tenant's session of the same id. A tester found that this session lost its binding, and with it its warm state. `test_its_deletion_leaves_another_tenants_session_of_that_id_its_sandbox` shows it. The same prefix could keep a shard from changing cells, which the test after it shows.

**Cost.** If its host dies within a minute of the deletion, the revocation's small key stays in the ledger.

**Test.** `tests/host/test_unreadable.py::test_it_can_be_deleted_and_leaves_nothing_behind`.
