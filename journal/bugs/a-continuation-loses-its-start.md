# A continuation loses its start

**Who found it.** A tester of model servers.

**How it showed.** After a prefill of `[`, the model's own `[` was removed.

**Cause.** Every llama.cpp was assumed to echo.

**Fix.** A one-token request finds out.

**Cost.** At most one such request in 5 s.

**Test.** `test_a_continuation_that_begins_like_its_prefill_keeps_its_start`.
