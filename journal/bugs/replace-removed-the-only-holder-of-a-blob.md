# `ledger replace` removed the only holder of a blob

**Who found it.** A tester of the blob store.

**How it showed.** The other two members already had the new address in their file, and both lacked a value. The command succeeded, and the value was lost.

**Cause.** `await_copies` assumed that the others copy from the old member.

**Fix.** While the old member's etcd answers, the command refuses if another member still awaits it. Refusing always would make a lost machine impossible to replace.

**Cost.** An operator who restarts the others on the new file first must go back, or stop the old member.

**Test.** `tests/ledger/test_majorities.py::test_replace_keeps_a_running_member_that_the_others_cannot_copy_from`.
