# An older session's timer or child acted after a cancel

**Who found it.** A tester of upgrades.

**How it showed.** A session from 0.4.0 was cancelled, and a charge that was due in 5 s was made during its clean-up. That release would have held it back.

**Cause.** Only the calls of the cancelled agent's own tasks were watched.

**Fix.** Timers that were set before the cancel are watched too, and a child that would outlive the cancel parks the session. That is asked only at the journal's end, since 0.4.0 may have cancelled the child in a later entry.

**Cost.** Such a session needs a resume or a close.

**Test.** The last two of `tests/workflow/test_earlier_rules.py`.
