# `stoker status` did not say why a sandbox had stopped serving

**Found by** a tester who deployed as a new user would.

**How it showed.** When a later import of the app failed, sessions waited, and only the node's log had the reason.

**Cause.** The pool logged the error, and set no warning.

**Fix.** It sets one, until a worker starts again.

**Test.** `test_a_node_whose_workers_no_longer_start_stops_serving`.

**Cost.** None.
