# A patched environment loses what `__init__` loaded

**Found by** a tester. After a method used `mock.patch.dict(os.environ)`, a restore lacked the variables from `load_dotenv` in `__init__`.

**Cause.** The patch removes each variable and sets it again. It then counted as a library's, which is neither saved nor loaded again.

**Fix.** When a library removes or replaces such a variable, its value is remembered in memory. If a library puts that value back, it counts as loaded by `__init__` again. No format changes.

**Test.** `tests/workflow/test_patched_environment.py`.
