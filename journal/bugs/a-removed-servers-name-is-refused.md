# A removed server's name is refused

**Who found it.** A tester of model servers.

**How it showed.** After a node's loss it could not be added again.

**Cause.** The dead node still listed it.

**Fix.** A node's claim on an added server reserves no name.

**Cost.** None.

**Test.** `test_a_lost_node_does_not_keep_a_removed_servers_name`.
