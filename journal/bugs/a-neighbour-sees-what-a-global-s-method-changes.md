# A shared object saw what a large global's own method had changed

**Found by** a tester of clients.

**How it showed.** Three sessions each ran `CONFIG.login(who)`, waited and logged out. All saw the last one's name.

**Cause.** The change names `self`, and not the global, so a step skipped it.

**Fix.** A step also compares a global whose class has a method that changes `self` and that async code names.

**Cost.** Such a global is compared at each `await`, however large it is.

**Test:** the case of `SHOP` in `tests/workflow/test_shared_objects.py`.
