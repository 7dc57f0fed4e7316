# Hard-linked pipes and symbolic links came apart

**Who found it.** A tester of workspaces.

**How it showed.** After `cp -al` and a move they were separate.

**Cause.** Only regular files were marked as having several names.

**Fix.** Everything but a folder is.

**Cost.** None.

**Test.** `test_hard_links_to_links_and_pipes_stay_linked` in `tests/workspace/test_hidden_changes.py`.
