# A cell was retired with its sessions, or left its servers behind

**Who found it.** A tester of cells.

**How it showed.** `cell add` succeeded during `retire`, which then said to delete a cell with half
the shards. A retired cell's added server came back in the next cell of that number. With three
cells, adding a retired number failed once. After the founders had gone, no new cell's nodes could
start.

**Cause.** Nothing guarded the last step of a retirement, it left the cell's settings, and a survey
believed any ledger's mark. A node was admitted only by the founders' addresses.

**Fix.** A retirement and a plan that gives the cell shards guard against each other in the cell's
own ledger. The latest mark counts, the servers are removed, and any cell's hosts vouch for a file.

**Cost.** Once a retirement has closed a cell, `cell add` reopens it and `cell balance` does not.

**Test.** `tests/cells/test_retiring.py`.
