# A workspace's shared memory was miscounted

**Who found it.** A tester of workspaces.

**How it showed.** 230 MiB of `shared_memory` passed a limit of 400 MiB, and 800 MiB in a memfd did not.

**Cause.** A mapped temporary file was counted as a file and as pages. A memfd that was not mapped was neither.

**Fix.** Open memfds count as files, and the pages of counted files are taken off. The mappings are read before and after the total, so that a program which is filling one is not charged twice.

**Cost.** Each check lists the processes' descriptors.

**Test.** `test_shared_memory_counts_once` in `tests/workspace/test_like_bash.py`.
