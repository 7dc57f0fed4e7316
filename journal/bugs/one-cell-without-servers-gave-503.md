# A gateway request got 503 though another cell had a server

**Who found it.** A tester of the gateway.

**How it showed.** With one cell's servers dead, a host of that cell answered 503 after a minute. At other hosts, the first requests waited a minute.

**Cause.** A call went to its chosen cell whatever that had, and then only to the host's own.

**Fix.** A cell with no server declines at once. The host offers the call to each cell in turn, every second, for 60 s.

**Cost.** A chat loses its cache if all its cell's servers refuse work for a moment.

**Test.** `tests/cells/test_lost_servers.py`.

**It broke something.** A cell in which a call had waited in vain was skipped for five minutes, even once it had the only server. A tester found that. It now only comes last.
