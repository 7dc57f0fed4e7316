# One tenant's conversation reached another

**Who found it.** A tester of the frameworks.

**How it showed.** A second tenant's prompt held the first one's message, through a global dict of LangChain histories, or a checkpointer that was made at import.

**Cause.** An idle worker passed to another tenant with its globals. Memories were checked only under `@durable`, and histories not at all.

**Fix.** Only a worker that has run nothing changes hands. When there is no room, a used idle one is ended and replaced. Memories are checked in every agent, and more classes are. A history's `messages` is read as a field, so checking methods would not do, and the read itself is checked.

**Cost.** More workers are started. A plain global still crosses between tenants that share a process. A process for every tenant would take about 13 MB each on every host, so that was not built.

**Test.** `test_a_used_idle_worker_never_passes_to_another_tenant` and `test_even_a_plain_agent_may_use_only_a_memory_that_it_made`.
