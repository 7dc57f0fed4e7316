# Sessions shared a limiter or a lazy value

**Who found it.** A tester of the frameworks.

**How it showed.** With `max_concurrency` set at import, sessions failed or hung. A lazy loader ran only in a worker's first session, and its I/O was repeated at each replay.

**Cause.** Both objects outlive an agent. The SDK also runs loaders in an empty context, which has no guard.

**Fix.** An agent that did not make one parks, and loaders are given the guard. A limiter for each session was rejected, since it would silently limit nothing.

**Cost.** Such an `Agent` must be made inside the Stoker agent. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `test_even_a_plain_agent_may_use_only_a_memory_that_it_made` and `test_a_lazy_loader_s_io_parks`.
