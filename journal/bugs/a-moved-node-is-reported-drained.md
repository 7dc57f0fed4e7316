# A node that has moved to another cell is reported as drained

**Who found it.** A tester of cells.

**How it showed.** `stoker drain` returned after 0.8 s while the node ran calls of 20 s, and took new ones.

**Cause.** Its old cell still had it enrolled, and so answered alone. An earlier fix had covered only a leftover mark of a drain.

**Fix.** A drain goes to every cell, and each says whether it hears from the node. If none does and some cell is silent, the request gets 503, since the node may be at work there. Asking the others only when the node is not heard would leave a gap of some seconds after a quick move.

**Cost.** While another cell is silent, a drain takes 2 s longer, and that of a stopped node is stored but not confirmed.

**Test.** `test_a_cell_that_still_lists_a_node_that_has_left_does_not_answer_for_it` in `tests/cells/test_small_commands.py`.
