# One save overfilled the blob store

**Who found it.** A tester of workspaces.

**How it showed.** A cancelled command left 60 MB of files under a quota of 40 MB. All sessions were paused, so the `rm` that would have made room never ran.

**Cause.** A save sends three packs at once, and each looked for room as if it were alone. A refusal also cancelled the packs on their way, which could then land after the clean-up. Making the save give up, which was the first fix, did not help with either.

**Fix.** A pack counts those that are on their way, and waits for them before it refuses.

**Cost.** A save's checks for room run one at a time. Different saves can still crowd each other.

**Test.** `tests/host/test_unsaved_state.py::test_packs_that_are_sent_together_stay_out_of_the_headroom`.
