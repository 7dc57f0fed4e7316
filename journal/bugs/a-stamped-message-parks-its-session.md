# A stamped message parked its session

**Who found it.** A tester of the fixes to replay.

**How it showed.** A message's `__post_init__` filled an empty field with the time. A session from 0.5.0 passed `stoker upgrade check` and its first replay, and parked at its second. A new session parked at its first.

**Cause.** Only a digest of the accepted value was recorded, so a replay could notice the difference but not mend it. The comparison also applied to earlier rules, which never had it.

**Fix.** A small value that reading has changed is recorded itself. A replay that makes another value reads the recorded one, and uses it if its digest is right. Failing that, earlier rules run on as they did. Exempting them alone would have left new sessions stranded.

**Cost.** Such a value is stored twice, up to 4 KiB of JSON. Under the current rules a larger one still parks, and so does one whose validator overwrites the field each time.

**Test.** `test_a_field_that_a_validator_filled_in_is_the_same_in_a_replay` and the next in `tests/workflow/test_saved_values.py`.
