# An upgrade from format 2 lost what `__init__` loaded after a process

**Found by** a tester of stateful objects.

**How it showed.** With `load_dotenv`, a subprocess and a second `load_dotenv`, the second file's variables were missing.

**Cause.** The trial stopped at the first effect after anything had been loaded.

**Fix.** It goes on while the rest of a running function of the app names `load_dotenv`, `putenv` or `signal`, or changes `environ`.

**Cost.** The process or request between the two runs again at such an object's restores, as it did in format 2.

**Test:** `test_an_upgrade_keeps_what_init_loaded_on_both_sides_of_an_effect` in `tests/workflow/test_deploying_objects.py`.

This fix has since been replaced: see `live-objects-change-at-an-upgrade.md`.
