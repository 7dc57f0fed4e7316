# Errors were misread by their words

**Found by** a tester of the model adapters, and a code review.

**How it showed.** A 504 that said "The request took too long" failed at once as `ContextTooLong`, and so did a 400 that quoted a tool named `get_context_length`. A rate limit inside a stream, with a code that is not an integer, used all three tries in 0.3 s.

**Cause.** The patterns were loose and applied to every status, and an error with no integer code became a 500.

**Fix.** The patterns are tighter. They are final only for 400, 422 or no status, and a 500 must repeat. A code may be text, or a name such as `rate_limit_exceeded`.

**Test.** The last two tests of `tests/engines/test_probes.py`.

**Cost.** An overflow that is reported with 500 uses the call's retries first.
