# A key that `__init__` had replaced was taken for its last

**Found by** a tester of `a-variable-that-is-put-back-is-lost.md`, whose fix caused it.

**How it showed.** `__init__` loaded one key and then replaced or removed it, and a method assigned the first again. The call succeeded, and a restore silently gave the key that `__init__` had left.

**Cause.** Each value that `__init__` loaded was remembered as one that a restore loads again. A restore loads only the last.

**Fix.** When `__init__` ends, the values that it loaded and then replaced are forgotten. Not remembering them at all was weighed, but `__init__` may itself put a key back.

Of 266 random programs, five answered differently. Two wrong answers became refusals and one became right. In the other two, a method loads the first file again through a library, and a restore now leaves those variables out, as it does for any library, where it gave the second file's.

**Cost.** Such an assignment is refused in a new session, as it was before that fix. An old session still loses a key that the method read from a file, as in format 2 (`objects-before-state-was-self.md`).

**Test:** `test_a_key_that_init_replaced_is_not_taken_for_its_last` in `tests/workflow/test_patched_environment.py`.
