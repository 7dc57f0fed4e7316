# A killed write left its draft

**Who found it.** The fixer of [stopped writes](a-stopped-write-empties-its-file.md).

**How it showed.** A `write` that got SIGKILL left a file named `.stoker-*`, which was then saved with the workspace.

**Cause.** Only the program that writes knew the draft's name.

**Fix.** The worker picks the name, and the jail's first process removes that file after any write that does not succeed. Limits and stops never kill that process. `O_TMPFILE` would not do, since a file needs a name before it can replace another.

**Cost.** None. A draft can remain only if the jail itself is killed at that moment while its worker lives on.

**Test.** `test_a_killed_write_leaves_no_draft` in `tests/workspace/test_like_bash.py`.
