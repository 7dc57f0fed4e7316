# A fallback was never used while the first pool was down

**Who found it.** A tester of the frameworks.

**How it showed.** The session waited for 90 s beside an idle second pool.

**Cause.** Waiting for a server uses no retry, and a timeout counted only running attempts.

**Fix.** A framework's `timeout` bounds the whole call. A model that has a fallback is always bounded: by its pool's timeout for each attempt, or else by the ten minutes of OpenAI's client.

**Cost.** One timer for each such call. Alone, the framework falls back at once. That would need the host to tell an agent that a pool is down, which was not built. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `test_a_fallback_is_used_while_the_first_pool_has_no_server`.
