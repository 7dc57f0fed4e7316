# Two fixes to objects broke sound programs

**Found by** a tester of `a-second-deploy-misses-a-late-helper.md` and `a-variable-that-is-put-back-is-lost.md`.

| how it showed | cause | fix |
|---|---|---|
| If `__init__` made a named tuple, any deploy gave the object attributes that it should lack, or had its calls refused | The tuple's `__new__` runs in a made-up module. That looked like one that was not yet imported, so the code always counted as changed | A function was recorded only if its module existed when it ran. That broke plugins, so it is undone along with the fix that it mended |
| An old session lost a key that `__init__` had loaded, if it was absent while a method imported a module and was then put back | The deletion was saved with the import, and nothing undid it after the import was repeated | Only the snapshot's final settings note such a deletion |
| `load_dotenv()` was refused a value that a method had once set and removed | The value was remembered as refused, so that a patch could not hide it | That part is undone. `patch.dict` removes a variable before it puts it back, so the two cases look the same |

**Cost.** A patch can again hide a secret that a restore loses (`objects-before-state-was-self.md`). In an old session, a repeated import sees a variable of `__init__` that was absent the first time, as in format 2.

**Tests:** `test_a_named_tuple_does_not_make_init_seem_changed` in `tests/workflow/test_deploying_objects.py`, and the last two in `tests/workflow/test_patched_environment.py`.
