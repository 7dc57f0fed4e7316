# A lost cell hid a spent budget

**Found by** the promise check, in simulation.

**How it showed.** With one cell down, a host that had not read a tenant's usage before admitted it, though its own cell's usage was over the budget.

**Cause.** The reading waited 4 s for the lost cell and was given up after 1 s, with the parts that had come.

**Fix.** Other cells get 0.8 s, and a host keeps the highest total that it has read for each day. What only the lost cell knows still refuses nobody.

**Test.** `tests/cells/test_budgets_without_a_cell.py`.
