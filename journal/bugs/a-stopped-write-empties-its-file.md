# A workspace's write that was stopped left its file empty

**Found by** the promise check.

**How it showed.** Of 400 edits that were cancelled up to 20 ms in, 27 left the file empty and 3 left it cut. A workspace keeps what a cancelled call did, so that was committed.

**Cause.** `write` ran `cat > file`, which empties the file first.

**Fix.** A small program inside the confinement writes a draft beside the file and renames it. It follows symbolic links and keeps the mode. `read` and `write` now refuse a folder or a named pipe by name, where a pipe used to hang.

**Cost.** A write starts Python in place of `cat`. A SIGKILL at the wrong moment leaves a draft named `.stoker-*`.

**Test.** `tests/workspace/test_commands.py::test_a_write_that_is_stopped_leaves_the_file_old_or_new`.
