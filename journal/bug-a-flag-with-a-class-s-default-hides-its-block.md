# A flag whose default was in a class hid its first-use block

**Found by** the fixer of `bug-an-old-session-saves-a-login.md`, in comparing small programs with format 2.

**How it showed.** A class had `up = False`, and a method of a global object of that class ran `if not self.up: self.log = open(...); self.up = True`. After a restore the flag was set and the file was missing. Format 2 opened it again.

**Cause.** Whether a block had run was read from the class's variable, which stays false.

**Fix.** Such a flag is left out if its block itself gives that object a resource which has no block of its own. In old sessions it counts as any other flag does, as in format 2.

**Tried.** Watching these flags like all others left out a table that the block had loaded. The block then ran again and reset a counter, which format 2 kept. It would also have refused a record's `sent` in new sessions. That was undone.

**Cost.** New sessions are refused other data that such a block sets beside its resource. In old sessions such a block runs again as it did in format 2, and so undoes a later change to a header that it set.

**Tests:** `test_a_resource_behind_a_flag_with_a_class_s_default_is_opened_again` and the two after it in `tests/workflow/test_first_use.py`.
