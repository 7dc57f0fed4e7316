# A streamed tool call with malformed arguments looked valid

**Who found it.** A tester of the gateway.

**How it showed.** Anthropic's SDK read the valid start of malformed arguments, and ran a tool without its `dry_run`.

**Cause.** Only the unstreamed writer checked that the arguments were JSON.

**Fix.** A stream sends the arguments once they are whole, in the unstreamed form.

**Cost.** In Messages, arguments no longer arrive token by token.

**Test.** `test_streamed_arguments_are_the_unstreamed_ones` in tests/gateway/test_exactness.py.
