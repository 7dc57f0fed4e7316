# `chmod -R 644 .` locked a workspace for good

**Who found it.** A tester of workspaces.

**How it showed.** After a move every call blamed bubblewrap, even the `chmod` that would have mended it.

**Cause.** Bubblewrap could not enter the top folder.

**Fix.** The first process grants itself that right, enters, and puts the mode back.

**Cost.** None.

**Test.** `test_a_top_folder_that_shuts_its_owner_out_can_be_mended_after_a_move` in `tests/workspace/test_like_bash.py`.
