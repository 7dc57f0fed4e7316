# A path from a template of `mktemp` was not refused

**Who found it.** The fixer who taught Stoker the program's default name.

**How it showed.** A plain class kept the output of `mktemp -dt job.XXXXXX` on `self`. Its files were missing after a move.

**Cause.** Such a name looks like any that the app chose, and an app may keep files at a fixed path.

**Fix.** The audit hook that notes `tempfile`'s paths also notes a command line that has `mktemp`. After such a call, a text on `self` is refused if it is a path in the temporary folder, under a name that was born during the call. Doing that after every call would refuse fixed paths, which the manual allows.

**Cost.** A call that runs `mktemp`, and also makes and keeps a fixed path in the temporary folder, is refused too. A template inside a script file is still [not seen](../open-objects.md).

**Test.** `test_a_path_that_the_call_got_from_mktemp_is_refused` in `tests/workflow/test_exact_snapshots.py`.
