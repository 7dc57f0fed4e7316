# Input is changed or ignored

**Who found it.** A tester of tenants and clients.

**How it showed.** An envelope was unwrapped without `?notes=1`, a repeated key made an operator, a form body on DELETE was ignored, and so was the query of `/metrics/usage`.

**Cause.** Each of these routes skipped a check that the others have.

**Fix.** All four get 400, as do envelopes in arguments and answers, and queries on the other metrics.

**Cost.** A program that sent envelopes without the flag must add it.

**Test.** `test_nothing_that_was_meant_to_matter_is_ignored` in `tests/api/test_exactness.py`.
