# A cut-off cell undoes a revocation

**Who found it.** A tester of cells.

**How it showed.** An operator's token was revoked in one cell, and then renewed itself in a cell that was cut off. After the cut the renewal won everywhere.

**Cause.** The later entry of a setting won, whoever had written it.

**Fix.** A change that is made while a cell does not answer is noted with the token that it relied on. Every node leaves out such a change if that token had ended earlier, or came from a change that is left out. See [the design](../tokens-at-use.md).

**Cost.** The notes stay in the settings, at a few hundred bytes each.

**Test.** `test_what_an_ended_token_changed_in_a_cell_that_was_cut_off_is_undone` in `tests/cells/test_tokens.py`.
