# An upgrade lost what `__init__` loaded after an effect

**Found by** a tester of stateful objects.

**How it showed.** `__init__` called `mkdtemp()` and then `load_dotenv()`. After the upgrade from format 2 the variables were gone, with no error.

**Cause.** Format 2 did not save them, and ran all of `__init__` at each restore. The trial that replaced this stops at the first effect.

**Fix.** For a snapshot that format 2 marked so, the trial goes on. It writes to nameless copies of files, and deleting or renaming one does nothing. It may use the network or start a process until it has loaded something. The new snapshot remembers this, so that no secret has to be saved.

**Cost.** Such an `__init__` repeats its early network calls and processes at a restore, and leaves an empty temporary folder, as it did in format 2. What it loads after a later one is still lost: see `objects-before-state-was-self.md`.

**Test:** `test_an_upgrade_keeps_what_init_set_up_after_an_effect` in `tests/workflow/test_deploying_objects.py`.

This fix has since been replaced: see `live-objects-change-at-an-upgrade.md`.
