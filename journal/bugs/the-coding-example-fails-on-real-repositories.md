# The coding example failed on real repositories

**Who found it.** A tester who followed the manual as a newcomer.

**How it showed.** After a change to a Latin-1 file, every turn failed at the diff, which is the only way to take the work. With a `git worktree` as the project, the session failed at once.

**Cause.** The diff was read as UTF-8, and `.git` was taken to be a folder.

**Fix.** A diff that is not UTF-8 is made again as a binary patch. Where `.git` is a file, git is asked for its folders.

**Cost.** A person cannot read a binary patch before applying it. I first wrote a loop that did that only to the odd files, but it lost renames and was too much for an example.

**Test.** `test_a_worktrees_latin_1_change_can_be_applied` in `tests/workspace/test_coding_agent.py`.
