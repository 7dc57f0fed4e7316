# A failed call that had passed a limit parked its session

**Who found it.** A tester of workspaces.

**How it showed.** A call nested folders over 256 deep and failed. The next call parked.

**Cause.** The rollback scans the tree, and the scan raised `TooLarge`.

**Fix.** Then the directory is built again from the store.

**Cost.** Its excluded files go too, as they may at any call.

**Test.** `test_a_failed_call_is_undone_though_it_passed_a_limit` in `tests/workspace/test_hidden_changes.py`.
