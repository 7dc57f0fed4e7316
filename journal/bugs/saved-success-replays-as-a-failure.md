# A saved success replayed as a failure

**Who found it.** A tester who used Stoker as a newcomer.

**How it showed.** A tool's result had a `FutureDatetime`. Once that time had passed, a replay raised `CallFailed` for the saved success, and a retry loop charged the customer again. A deploy that added a required field did the same.

**Cause.** Each replay validated the result again, and turned any error into the call's failure.

**Fix.** A replay follows [recorded decisions](../recorded-decisions.md). An accepted value is rebuilt, passing over the validators that now raise. If its type cannot hold it at all, the session parks. Parking alone was the first plan, but it would strand every session whose date has passed.

**Cost.** A replayed entry runs about 5% more bytecodes, with the other fixes to the loop: 3,544 against 3,373 in `tests/host/test_budgets.py`.

**Test.** `test_an_accepted_value_stays_accepted` in `tests/workflow/test_saved_values.py`.
