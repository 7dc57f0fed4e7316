# State that could not be saved blocked every later call

**Who found it.** A tester of workspaces.

**How it showed.** After one method left a `re.Match` on a workspace, every command failed. After a command outgrew the blob quota, even `rm` never ran.

**Cause.** The object was kept although its `_save` had failed, and a `_save` waited for room without end.

**Fix.** A `_save` that fails undoes the call, and the sandbox logs that. It waits for room for a few seconds only.

**Cost.** A failed call's work is undone if the blob store stays full.

**Test.** `tests/host/test_unsaved_state.py`.
