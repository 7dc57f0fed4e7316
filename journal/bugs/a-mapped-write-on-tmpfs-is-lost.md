# A mapped write on tmpfs was lost

**Who found it.** A tester of workspaces.

**How it showed.** With `directories` on tmpfs, a confirmed command changed a file through `mmap`, and the file had its old bytes after a drain.

**Cause.** tmpfs moves no time for such a write, and a small tree was compared only by times and sizes.

**Fix.** Each directory tries that write once on a scratch file. If the time stays, a whole scan reads every file, and a watched one reads those that are open for writing. Asking for the file system's name would have missed an overlay on tmpfs.

**Cost.** On tmpfs, a call in a directory that is not watched reads all of it.

**Test.** `test_a_write_through_a_brief_mapping_is_saved` in `tests/workspace/test_hidden_changes.py`.
