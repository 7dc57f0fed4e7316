# A server is placed on a cut-off node

**Who found it.** A tester of model servers.

**How it showed.** It stayed `starting`.

**Cause.** Nothing checked that a placement was taken up.

**Fix.** It moves after 8 s.

**Cost.** None.

**Test.** `test_a_placement_that_its_node_does_not_take_up_moves`.
