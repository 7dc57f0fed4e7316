# An abort behind LiteLLM is committed

**Who found it.** A tester of model servers.

**How it showed.** `ask` gave 12 for 1234.

**Cause.** LiteLLM says `stop`, and keeps the engine's word in `provider_specific_fields`.

**Fix.** That field is read in the choice, the message and any piece of a stream.

**Cost.** None.

**Test.** `test_an_abort_that_litellm_calls_stop_is_not_committed`.
