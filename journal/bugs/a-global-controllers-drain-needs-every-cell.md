# A global controller's drain needs every cell

**Who found it.** A tester of the fix for a moved node's drain, which caused it.

**How it showed.** While another cell was down, the drain of a running global controller got a 503.

**Cause.** A cell answered alone only for a node that its hosts hear from, and they hear nothing from a standby.

**Fix.** A cell answers alone for any global controller that it lists. Such a node holds no work, so the answer is right even if it has moved.

**Cost.** None.

**Test.** `test_a_global_controller_is_drained_while_another_cell_is_down` in `tests/cells/test_small_commands.py`.
