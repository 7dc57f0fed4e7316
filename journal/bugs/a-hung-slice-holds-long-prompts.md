# A hung slice holds long prompts

**Who found it.** A tester of model servers.

**How it showed.** A call took 121 s.

**Cause.** Slices were not watched.

**Fix.** A slice counts as owed, and is given up when a request would be copied.

**Cost.** A sound refresh that takes over 20 s may be given up.

**Test.** `test_a_slice_that_hangs_delays_its_call_no_longer_than_a_request_would`.
