# A returning cell takes a revoked token

**Who found it.** A tester of cells.

**How it showed.** For under a second after its ledger came back, a cell committed the messages of a token that had been revoked meanwhile.

**Cause.** Hosts served as soon as the ledger answered, and compared settings with other cells only once a second.

**Fix.** A host that has started, or been without its ledger, compares settings with every cell that answers before it confirms any token.

**Cost.** If another cell is silent, the first requests after an outage wait up to 4 s.

**Test.** `test_a_cell_that_is_back_but_behind_lets_no_former_operator_through` in `tests/cells/test_tokens.py`.
