# Slices share a cache on vLLM 0.9

**Who found it.** A tester of model servers.

**How it showed.** A rival's right guess took 1.8 s, and its wrong ones 3.0 s.

**Cause.** That release ignores salts at `/v1/completions`.

**Fix.** Salted slices go as text before 0.10. vLLM's history shows the same gap for gpt-oss, which is known only by its name or path.

**Cost.** Those slices are tokenised again.

**Test.** `test_a_salted_slice_goes_as_ids_only_where_they_take_a_salt`.
