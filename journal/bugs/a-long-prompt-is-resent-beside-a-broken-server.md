# A long prompt is resent beside a broken server

**Who found it.** A tester of model servers.

**How it showed.** While the longer server gave 500 to everything, the shorter one refused the same prompt 63 times in 58 s.

**Cause.** Hosts could not tell a broken server from a busy one. And with no candidate left, placement fell back on the policy's choice.

**Fix.** A load report says whether the server is unsound, and such a server counts as down here. A prompt that waits for a busy longer server stays at its host. Guessing its tokens from its bytes lost, since images make that far too high.

**Cost.** One more field in `Load`. A prompt that only the broken server could hold fails, as it does when that server is stopped.

**Test.** `test_a_long_prompt_waits_only_for_a_sound_server_and_is_refused_once`.
