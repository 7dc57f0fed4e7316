# Another model answers unseen

**Who found it.** A tester of model servers.

**How it showed.** A busy server, or one whose list gave 503, changed its model, and its replies were committed.

**Cause.** A busy server was never probed, and a failed reading let the last one stand.

**Fix.** A reply of a server that may take any name waits for a reading of its list, and is asked for again after 10 s without one.

**Cost.** An unknown server of one model gets a request for its list after each reply.

**Test.** `test_a_reply_is_not_committed_until_the_list_confirms_it`.
