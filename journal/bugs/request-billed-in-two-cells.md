# A gateway request was billed in two cells

**Who found it.** A tester of cells.

**How it showed.** Two cells were cut apart for 4 s, and 12 requests were billed as 18.

**Cause.** The cell that made a call billed it, and the host made it again when the reply did not come.

**Fix.** The host that answers the client bills, since only it knows which attempt counted.

**Cost.** An attempt whose reply is lost is billed to nobody.

**Test.** `test_a_request_is_billed_once_though_cells_are_cut_apart`. It now reads the totals, where it used to count calls of a method.
