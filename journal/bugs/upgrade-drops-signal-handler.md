# An upgrade dropped the signal handler that `__init__` had set

**Found by** a tester of stateful objects.

**How it showed.** After an upgrade from format 2, a live object had no handler for SIGALRM, and each call that used the alarm ended its worker.

**Cause.** Format 2 did not save handlers, and ran `__init__` again for them. The trial that replaced that reported only the environment.

**Fix.** The trial also names the handlers that it has set. Methods are bound to the restored object, and later snapshots hold them.

What `__init__` sets up after its first effect is in `upgrade-drops-what-init-loads-late.md`.

**Cost.** None.

**Test:** `test_an_upgrade_keeps_the_signal_handler_that_init_set` in `tests/workflow/test_deploying_objects.py`.

This fix has since been replaced: see `live-objects-change-at-an-upgrade.md`.
