# A write that gave no event was never saved

**Who found it.** A tester of workspaces.

**How it showed.** In a directory of 500 files or more, a flushed write through a brief `mmap` or `io_submit` was read back by later calls, and was gone after a drain.

**Cause.** Linux sends no inotify event for those until the file is closed, and a scan looked only at names that had events.

**Fix.** Each save also looks at the times of the files that the object's processes have open for writing. I did not hash them, as mapped files are hashed: that would read a whole open database at every call, and such a write does move the times.

**Cost.** A save lists the descriptors of the object's processes. If one has a file open for writing, it passes once over the tree's stamps in memory.

**Test.** `test_a_write_through_a_brief_mapping_is_saved` in `tests/workspace/test_hidden_changes.py`.
