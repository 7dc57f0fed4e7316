# A flag whose default is in a class hides its first-use block

This bug is open. Its fix was undone.

**Found by** the fixer of `an-old-session-saves-a-login.md`, in comparing small programs with format 2.

**How it shows.** A class has `up = False`, and a method of a global object of that class runs `if not self.up: self.log = open(...); self.up = True`. After a restore the flag is set and the file is missing. Format 2 opened it again.

**Cause.** Whether a block has run is read from the class's variable, which stays false.

**Tried.** Watching these flags like all others left out a table that the block had loaded. The block then ran again and reset a counter, which format 2 kept. It would also have refused a record's `sent` in new sessions.

The second attempt (54338ae) left such a flag out if its block itself gave the object a resource, and left out all of them in old sessions. A tester showed that a finished process or a closed file counts as a resource too. So a job ran again at each restore, a file was emptied and a table dropped, all silently, and blocks that set data beside a client were refused. The belief that format 2 left out all such flags was also wrong: it saved one that is tested from outside its class. Nothing in a block says whether it may run twice, and a missing attribute at least fails loudly.

**Tests:** `tests/known/test_objects.py` shows the bug. `test_a_job_behind_a_flag_with_a_class_s_default_runs_once` in `tests/workflow/test_first_use.py` guards against the second attempt.
