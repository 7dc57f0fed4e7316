# Bytes that were not UTF-8 printed tracebacks

**Who found it.** A tester of the operator's tools.

**How it showed.** `stoker start`, `drain`, `forget` and `usage --since` printed a traceback for an argument that was not UTF-8. Such an `Expect` header got 500, and put a traceback in the host's log.

**Cause.** Python keeps those bytes as surrogates, which cannot be encoded again. aiohttp quotes the header in its refusal, before any of Stoker's handlers runs.

**Fix.** A command that fails to encode a text names the argument that is not UTF-8. It does not refuse one beforehand, since it may be a file's name. The header gets 417, as any other unknown expectation does.

**Cost.** None.

**Test.** `test_an_argument_that_is_not_utf_8_is_named` in `tests/cli/test_arguments.py`, and `test_an_expectation_that_is_not_utf_8_fails_as_any_unknown_one_does` in `tests/api/test_exactness.py`.
