# A cell that is down takes its spending with it

**Who found it.** The audit.

**How it showed.** While a cell was down, a host admitted a tenant whose budget had been spent there.

**Cause.** Only that cell had the totals. A host remembered only the highest sum that it had read itself, so later spending in the other cells was not added to it either.

**Fix.** One host of each cell copies the other cells' totals into its own ledger, for tenants that have budgets, and at once when such a tenant changes. A copy stands in for a cell that is silent.

Refusing every tenant with a budget would spread one cell's outage to all. Reading all tenants at once would unpack every total in each cell for each other cell.

**Cost.** With several cells and some budgets, each cell asks each other one up to ten questions a second, and writes only what has changed. With 1,000 such tenants a copy can be 100 s old, and what was spent since is not counted until the cell is back.

**Test.** `tests/cells/test_budgets_without_a_cell.py`.
