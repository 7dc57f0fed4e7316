# A value that is large or always stamped parked its session

**Who found it.** The developer of [the first fix](a-stamped-message-parks-its-session.md).

**How it showed.** A replay parked if a validator overwrote a field with the time, or filled one in a value of over 4 KiB.

**Cause.** The recorded value went through the validators again, and large values were not recorded.

**Fix.** If need be, the recorded value is read with the app's validators skipped and its fields put back after `__post_init__`. A large one is compressed against the JSON that it came from.

**Cost.** A large value that validators change is parsed twice more, and adds its changes to the ledger.

**Test.** `test_a_value_that_is_stamped_anew_at_each_read_is_the_same_in_a_replay` in `tests/workflow/test_saved_values.py`.
