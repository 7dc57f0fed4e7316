# A retirement lost or doubled usage

**Who found it.** A tester of cells.

**How it showed.** An interrupted and undone `retire` hid up to 60% of the totals. A backup beside
it lacked some, two overlapping retirements lost all, and a budget could count them twice.

**Cause.** Totals were renamed to keys that no reader saw, and were then moved with no guard.

**Fix.** Each total becomes a parcel with a unique name, which readers count once wherever they find
it. It is copied under the backup's turn, and only to a cell that is not being retired. Hiding the
copies until one write reveals them was rejected, since two ledgers cannot switch at one moment.

**Cost.** A retirement pauses for 8 s, so that no reading of the cells spans two of its steps.

**Test.** `tests/cells/test_retiring.py`.
