# Of three edits at once, only the last was kept

**Who found it.** A tester of workspaces.

**How it showed.** A method gathered three `edit`s of one file, and all succeeded.

**Cause.** An edit took the workspace's turn once to read and again to write.

**Fix.** It holds the turn throughout. It still calls `self.read` and `self.write`, so that a subclass which guards those guards edits too.

**Cost.** None. A background program can still write between the two.

**Test.** `test_edits_at_once_are_all_made` in `tests/workspace/test_like_bash.py`.
