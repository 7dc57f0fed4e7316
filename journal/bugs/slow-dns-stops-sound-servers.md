# Slow DNS stops sound servers

**Who found it.** A tester of model servers.

**How it showed.** A dead name server, or four silent names, stopped a pool.

**Cause.** Each connection looked its name up in a small shared pool.

**Fix.** A name has one look-up at a time, in its own thread, and keeps its last answer.

**Cost.** A thread for each look-up.

**Test.** `test_silent_dns_holds_up_neither_a_known_name_nor_any_other`.
