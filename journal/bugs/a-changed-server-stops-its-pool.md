# A changed server stops its pool

**Who found it.** A tester of model servers.

**How it showed.** A short call waited over 60 s with 31 slots idle.

**Cause.** The new instance was placed only once the old had drained.

**Fix.** An interim instance serves meanwhile. Aborting the old requests is simpler, but would break gateway streams.

**Cost.** The server may get up to twice its slots for that time.

**Test.** `test_a_server_takes_new_work_while_its_old_instance_finishes`.
