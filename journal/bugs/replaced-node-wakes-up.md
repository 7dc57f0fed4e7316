# A node that was replaced while frozen ran beside its successor for ever

**Found by** a tester of the operator's tools.

**How it showed.** The two overwrote each other's entry in the directory twice a second. Stateful calls were killed and run again, and shards kept changing hands.

**Cause.** A twin was looked for only at the start. Afterwards a node took any other entry under its name for its predecessor's late write, and put its own back.

**Fix.** [Entries have serial numbers](absent-nodes.md), so a successor can be told from a predecessor. A node that sees one exits. If it is started again, the check at the start refuses it.

**Cost.** None. **Test:** `test_a_node_whose_name_has_been_started_again_stops` in `tests/host/test_absent_nodes.py`.
