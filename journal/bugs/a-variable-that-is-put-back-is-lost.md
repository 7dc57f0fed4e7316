# A restore lost a variable that `mock.patch.dict` had put back

**Found by** a tester of `a-patched-environment-loses-variables.md`. The fixer found the last three rows, by comparing 300 random programs with and without restores.

| how it showed | cause | fix |
|---|---|---|
| A restore lost a variable that a method set before the patch, or that `__init__` loaded and a method changed inside it | The last code to set a variable decided how it was treated, and that was the library | Each value that is replaced or removed is remembered with its standing. A library that sets it again brings that standing back |
| A method was refused `os.environ["KEY"] = os.getenv("KEY")`, and an old session saved that secret | Any assignment by a method ended a secret's standing as loaded by `__init__` | The app brings that standing back too, if it has read the variable and no caller gave it the text |
| A secret that a method read from a file was refused without a patch, and silently lost with one | As in the first row | It was refused in both, but that is undone (`fixes-to-objects-broke-sound-programs.md`) |
| A patch in `__init__` was refused if the node had any secret | `__init__` seemed to have loaded the secret | A variable that still has the node's value need not be loaded again |
| In an old session, a variable that a method had deleted came back | A restore runs `__init__` again, and the snapshot noted only deletions of the node's variables | It also notes those of `__init__` |

The first fix of this bug remembered one value for each name, and only if a library displaced it. This one replaces it. A value that is no secret and that a method assigns is still saved, even if `__init__` had loaded the same.

Of the 300 programs, 114 answered differently after a restore before the fix, and none does now. One of them, in an old session, now saves a copy of a secret whose variable it later replaced, as `an-old-session-s-init-runs-again.md` describes.

**Cost.** A process remembers each value that a variable has had. glibc's `setenv` does so too. A secret that a method assigns again follows its file after a restore.

**Tests:** `tests/workflow/test_patched_environment.py`.
