# A retired cell's spending counted twice in a budget

**Who found it.** A tester of the operator's tools. [The copies of other cells' spending](a-lost-cell-takes-its-spending.md) caused it.

**How it showed.** A tenant had used 4,400 tokens of 5,000, half in a cell that was then retired and stopped. It was refused for having used 6,820, until that host restarted.

**Cause.** The heir had the retired cell's totals, as parcels. The copy that stood in for the silent cell still had them too, and a host keeps the highest sum that it has read.

**Fix.** A copy keeps each parcel under its name, so a parcel counts once wherever it is found. It also lists the parcels that existed when it was made. A later parcel from that cell shows that the copied total has been handed over.

Clearing the copies during the retirement was the first idea. It would race with each renewal, and would miss a parcel that is in two cells on its way.

**Cost.** A renewal that finds a change reads its own cell's totals too.

**Test.** `test_a_copy_never_counts_what_a_retired_cell_has_handed_over`.
