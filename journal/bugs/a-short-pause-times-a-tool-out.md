# A short pause of a sandbox failed a call with `Timeout`

**Found by** a tester of sessions.

**How it showed.** Work of 1.5 s had a timeout of 2 s. The node was stopped from 1.3 s to 2.3 s, and on waking failed the call with its result waiting.

**Cause.** The node took the blame only if the timer itself was over a second late. A shorter pause, or one that ended before the deadline, counted against the tool.

**Fix.** `sandbox/stalls.py` measures how long the node stood still while any call is timed. A call gets that time back.

**Test.** `test_a_short_stall_of_the_node_uses_none_of_a_timeout`.

**Cost.** A timer every 50 ms while calls are timed. An overloaded node's timeouts come later. Up to 50 ms of a pause goes unseen.
