# An upgrade lost what a helper of `__init__` loaded

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** An `__init__` loaded variables, started a process, and called a helper that loaded more. After an upgrade from format 2 the later ones were missing.

**Cause.** The trial read only the rest of the running functions to decide whether to go past an effect.

**Fix.** It also reads the app's functions and constructors that those name, and so on.

**Cost.** A namesake of such a helper lets effects be repeated, as format 2 did at every restore.

**Test:** `test_an_upgrade_keeps_what_init_loaded_on_both_sides_of_an_effect` in `tests/workflow/test_deploying_objects.py`.

This fix has since been replaced: see `live-objects-change-at-an-upgrade.md`.
