# A repeat with other notes is dropped

**Who found it.** A tester of state and values.

**How it showed.** A `send` or `open` that differed only in a time's zone, or in which fields were set, was confirmed as a repeat.

**Cause.** The digest left the notes out, so that clients of other releases could repeat a request.

**Fix.** A digest now has 32 bits of the JSON and 31 of the JSON with its notes, sorted, and without those that only say how it was written. It is negative, so an older digest is recognised and compared by its JSON alone. Sixteen bits for the notes, as format 3 had, would confirm one changed value in 65,536.

**Cost.** A repeat of a message from before format 5 is compared by 32 bits.

**Test.** `test_a_repeat_that_differs_only_in_its_notes_is_a_conflict` in `tests/host/test_true_answers.py`.
