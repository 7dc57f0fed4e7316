# A class that gained `restore` was handed Stoker's own bytes

**Found by** testers of objects and of the operator's tools.

**How it showed.** Adding `snapshot` and `restore`, as a refusal advised, corrupted live objects' state with no error.

**Cause.** A snapshot did not say who had made it.

**Fix.** Both kinds now begin with a mark of 16 bytes. Stoker's own kind is restored by Stoker, whatever the class has gained. Unmarked bytes are Stoker's if they parse as an old table and have its marks or the class's attributes.

**Cost.** Format 1 stays ambiguous for a class whose own bytes are exactly such a table.

**Tests:** `tests/workflow/test_deploying_objects.py`.
