# A long prompt never started beside smaller ones

**Who found it.** A tester of overload.

**How it showed.** Six agents on 64 slots kept a call of 20,000 tokens from its server for 421 s.

**Cause.** A slice was sent only when the engine was thought to owe less than one slice. Smaller prompts never let that happen, and nothing corrected the estimate meanwhile.

**Fix.** A slice waits at most 10 s for that.

**Cost.** The slice may delay other calls' tokens.

**Test.** `tests/policy/test_starvation.py`.
