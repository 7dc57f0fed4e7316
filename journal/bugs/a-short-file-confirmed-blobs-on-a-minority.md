# A file that listed too few members confirmed blobs on a minority

**Who found it.** A tester of the blob store.

**How it showed.** A host whose file had three of five members confirmed a value on two disks.

**Cause.** The majority was counted from the node's own file.

**Fix.** A client refuses an etcd that has more voters than its file, and a blob server that names more members. A longer file only asks for more copies, so it is let through.

**Cost.** None.

**Test.** `tests/ledger/test_majorities.py::test_a_file_that_leaves_members_out_confirms_nothing`.
