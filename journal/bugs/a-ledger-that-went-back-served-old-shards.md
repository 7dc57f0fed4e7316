# A ledger that went back served old copies of shards while their new cell was away

**Who found it.** The list of known issues.

**How it showed.** A cell's ledger was started from disks that were older than a move, by a plain `force-start` or by putting all the disks back. The shards' new cell was down. The hosts served the old copies, and deleted them, with the messages that they had confirmed, once the cells met.

**Cause.** [Hosts waited for the other cells](a-shard-is-in-two-cells.md) only after `force-start --alone`, since nothing else left a mark.

**Fix.** A ledger can now hold a *doubt*, and no host starts until it has compared that ledger with every other cell's. A member that is forced writes the doubt before it serves. Each host also notes on its own disk which shards it has seen leave, and writes the doubt if the ledger has one of them open again. A host that serves through a forced start ends the doubt in the background, or it would stop some later start while another cell was down.

I weighed waiting after every stop of a whole ledger, which needs no note. But a cell is promised to start without the others, and a power cut that one cell does not survive is just when that matters.

If the hosts' folders go back with the ledger's, nothing in the cell differs from a cell that was switched off at that time, so no rule can tell them apart. That case stays open.

**Cost.** After any forced start, a host that starts while another cell is down waits for it, or until it is taken out of the file. Each host reads three keys every 10 s, and writes a small file when shards leave.

**Test.** `test_only_the_first_start_of_a_ledger_in_doubt_waits_for_the_other_cells` and its neighbours in `tests/cells/test_old_heads.py`.
