# A process pool's callback ran beside its call's retry

**Found by** a code review, and shown by a tester of objects.

**Cause.** A shared worker traced the futures and callbacks of thread pools to their calls, but not those of process pools. If an earlier call had made the
pool, a failed call seemed to have left nothing.

**Fix.** Both kinds of pool are traced in the same way.

**Test.** `test_and_for_the_callback_of_a_process_pool_that_was_there_before`. **Cost.** Such a failure now stops the call, which may cost the shared worker.
