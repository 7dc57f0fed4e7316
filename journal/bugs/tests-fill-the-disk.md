# The tests filled the disk

**Found by** CI, which ended with "No space left on device" on a machine that had about 12 GB free.

**Cause.** Each etcd allocates two log files of 64 MB, and pytest keeps every test's folder until three more runs have begun. One run left
6 GB, measured with `du` every 15 s.

**Fix.** When a test ends, the files over 1 MB in its folder are deleted, but for logs. Only the latest run's folder is kept. Pytest's own
policy of deleting a passed test's folder would give its name to the next test, and Python caches what it has imported from a path.

**Test.** None: it is the tests' own housekeeping.
