# A path from a template of `mktemp` was not refused

**Who found it.** The fixer who taught Stoker the program's default name.

**How it showed.** A plain class kept the output of `mktemp -dt job.XXXXXX` on `self`. Its files were missing after a move.

**Cause.** Such a name looks like any that the app chose, and an app may keep files at a fixed path.

**Fix.** The audit hook that notes `tempfile`'s paths also notes a command line that has `mktemp`. After such a call, a text on `self` is refused if it is a path in the temporary folder, under a name that was born during the call, and fits a template of that line or of the environment. The first fix did not look at the template. A tester found that it then refused a fixed path, which the manual allows, even after `grep mktemp`.

**Cost.** A new fixed path that happens to fit the call's template is refused too, as most would fit a bare `XXX`. A template inside a script file is still [not seen](../open-objects.md).

**Test.** `test_a_path_that_the_call_got_from_mktemp_is_refused` and the next in `tests/workflow/test_exact_snapshots.py`.
