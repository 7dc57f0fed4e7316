# A half-imported numpy ended the forker

**Who found it.** The test suite. It was a regression from the rule that refuses names which an import draws from numpy.

**How it showed.** An app that used `numpy.random` for the first time and then started a thread could not be loaded: "a tool worker cannot start".

**Cause.** The node forks at the last `import` before the thread, and that was one inside `numpy.random` itself. The rule took the package in `sys.modules` to mean that its default generator existed.

**Fix.** With no default generator, nothing has been drawn yet.

**Cost.** None.

**Test.** The case with a thread of `test_objects_that_keep_their_process_draw_different_numbers` in `tests/sandbox/test_import_and_objects.py`.
