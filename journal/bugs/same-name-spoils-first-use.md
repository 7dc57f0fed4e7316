# The same name in unrelated code spoiled a first-use block

**Found by** a tester of stateful objects.

**How it showed.** Two modules each had a lazily set `_ready`, `_model` or `_token`, and the object used one. The flag was saved, so a restore skipped the set-up. The token went into the snapshot. The model made every call fail.

**Cause.** `setups.find` compared bare names. That was nearly right while it saw only the code that a class reaches, and became wrong when it was given every function of the app.

**Fix.** `scopes.py` resolves each name to what holds it: the function's globals, or a module or class that the function names. Other code counts only if it can mean the same variable or the same mutable value, and a module's function counts as called only if the block can reach it. Methods are still matched by name, since the class of a value is not known. Equal code objects of two modules compare equal, so they are now told apart too.

**Cost.** None for a call. Names are resolved once for each process and late import.

**Tests:** `test_the_same_name_in_unrelated_code_does_not_spoil_a_first_use_block` in `tests/workflow/test_whole_objects.py`.
