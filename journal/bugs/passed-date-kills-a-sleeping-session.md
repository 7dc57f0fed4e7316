# A date that passed killed a sleeping session

**Who found it.** A tester who used Stoker as a newcomer.

**How it showed.** An agent slept until the `FutureDatetime` in its input, and was replayed after that time. An argument failed the session, and a message was skipped in silence.

**Cause.** Arguments and messages were validated again on the real clock. So were answers, typed replies, later copies of a value, and the arguments that an agent gave to its calls.

**Fix.** All of these follow [recorded decisions](../recorded-decisions.md). Taking every value in a replay as accepted would have been simpler, but a host can die before a message's first check, and the agent would then get an invalid value.

**Cost.** A step that reads a value of the app's own class from outside, or passes on one with validators, stores one more small record.

**Test.** `test_verdicts_on_messages_outlast_their_host` in `tests/host/test_exact_replays.py`. `tests/workflow/test_saved_values.py` has each way in.
