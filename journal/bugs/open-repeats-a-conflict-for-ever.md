# `open` repeated a conflict for ever

**Found by** a tester of values. It was a regression of `an-upgraded-client-cannot-repeat-a-set.md`.

**How it showed.** A conflicting `open` never returned if a serializer wrote its argument differently each time, as with a nonce.

**Cause.** It tried again until two spellings in a row were equal.

**Fix.** It tries the earlier spelling once, as `send` does.

**Test.** The last in `tests/client/test_earlier_sets.py`.

**Cost.** None.
