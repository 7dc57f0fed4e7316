# A tool call with cut arguments was committed as whole

**Found by** a tester of the model adapters.

**How it showed.** Arguments that stopped at `12.`, `-` or `1e` were committed at once. Others were committed as `tool_calls` after three tries. An older vLLM's abort between two streamed calls committed a debit without its credit.

**Cause.** The check looked for the word "truncated" in a parser's message. After two repeats it gave up and passed the server's reason on.

**Fix.** Arguments are cut if they open more brackets than they close. A reply that is still cut after three tries is reported as `length`, so the agent sees the model's slip, and does not take it for whole. The `vllm` adapter streams no call with tools before release 0.36.

**Test.** `test_arguments_that_are_cut_anywhere_are_never_reported_as_whole` and `test_a_vllm_that_hides_aborts_in_streams_does_not_stream_tool_calls`, in `tests/engines/test_toolcalls.py`.

**Cost.** Calls with tools show no provisional text on an older vLLM, or on one that hides its version.

**Wrong guesses and limits.** The hope was that an older vLLM tells the truth unstreamed. Its source says otherwise: the reason is `tool_calls` whenever the parser finds a call. Not streaming helps only where the parser rejects the cut rest. An abort exactly between two calls is still the same bytes as a whole reply, and `tests/known/test_engines.py` shows it.

The abort between two calls was fixed later, in `an-abort-passes-for-tool-calls.md`.
