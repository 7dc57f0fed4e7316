# A `finally` after a caught cancellation found its work cancelled

**Found by** a tester who checked a record of clients' requests.

**How it showed.** With `except CancelledError: return` and `finally: await log(); await destroy(machine)`, `destroy` never ran and the session failed. A clean-up that awaited a consumer late also found its producer cancelled.

**Cause.** A task counted as cleaning up only while it handled a cancellation. Tasks that share a queue were looked for once, before the kept tasks' own queues were known.

**Fix.** A task that was told to stop also cleans up while it waits in a `finally` or an `__aexit__`. Python compiles those twice, so such an `await` has a copy at the same place in the source that runs under one more exception. The search for tasks that share a queue repeats until it finds none.

**Weighed.** To keep work on standby until the agent ends is simpler, but the child agents of one that carries on would then run for ever after a user's Stop.

**Tests.** `test_clean_up_after_a_cancellation_that_was_caught_keeps_its_work` and the `chained` cases in `tests/workflow/test_clean_up.py`. A test in `test_wind_down.py` expected this failure, since its agent "carried on" in a `finally`. That agent now carries on in ordinary code, with the same assertions.

**What I got wrong.** A second tester left the block by another exception, where the copy that runs is the deeper one. A task that was told to stop now also cleans up while it handles any exception.
