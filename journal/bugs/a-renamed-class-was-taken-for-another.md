# A renamed class or member was taken for another

**Who found it.** A tester of the fixes to deploys.

**How it showed.** A deploy renamed `State.PAID` with no alias, and `self.state is State.SETTLED` answered False for a paid order.

**Cause.** A lost value parked its session only when it was used, and `is` and `isinstance` ask nothing of a value.

**Fix.** An object parks as it loads, by the same judgement as `stoker upgrade check`. A lost value is only carried along if it lies behind a removed field, or behind an attribute that the app's code never names, as after a rollback.

**Cost.** A call that would not have touched the value parks too. Code that uses `vars` or `getattr` counts as naming every attribute.

**Test.** `test_a_renamed_value_is_not_taken_for_another` in `tests/workflow/test_removed_classes.py`. The test that let such a call go on now expects it to park.
