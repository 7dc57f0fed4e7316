# A cell is its ledger, and not its number

Numbers are used again, and retired machines reboot. Testers lost 47 of 100 sessions to a retired
cell that claimed its old number. The options were compared by reading, and only the last was built.

- **Never use a number twice.** `cell init` sees only the file, from which retired cells have been
  deleted, and operators also write tables by hand.
- **Mark the retired ledger.** That leaves out the cells that earlier releases retired.
- **Mark it, and also give each added ledger an id.** A setting says which id a number stands for.
  An old ledger has no id, so it differs from its successor whichever release retired it.

The mark is also where a retirement and a change of plan meet. Each is a write to the cell's own
ledger that is guarded by the other's key, so only one lands. The mark holds the entry that the
retirement will later put in the other cells' atlases. `cell add` writes a later entry before it
deletes the mark, so a suspended `retire` that wakes up changes nothing.
