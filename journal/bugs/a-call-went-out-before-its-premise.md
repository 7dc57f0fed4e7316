# A call went out before the record that it was based on

**Who found it.** A tester of the core.

**How it showed.** After a cut and a takeover, 79 of 900 children ran one call under two idempotency keys. So did an agent whose message had an id that a validator filled in.

**Cause.** Format 5 added two records that change what a replay sees: a held-back child's start time, and a step's decisions. We reasoned that the log's order keeps all that follows behind them. That is true of records, but a step is sent without one.

**Fix.** A step waits until such records of its session, if they came before it, have committed. It does not wait for later ones, so a stream of them cannot starve it.

**Cost.** One more commit before the first step of a child that was held back, or after a value that a validator has judged.

**Test.** `test_a_call_runs_under_one_key_though_its_host_is_lost`.
