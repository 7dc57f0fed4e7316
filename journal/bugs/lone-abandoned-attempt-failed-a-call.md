# After a takeover, a lone abandoned attempt's failure failed its call

**Who found it.** A reviewer of takeovers.

**How it showed.** A sandbox was cut off, the call was sent to another, and that one and the host died. The first attempt's broken connection was committed as the outcome.

**Cause.** A new owner knew that an attempt had been given up only if it found two.

**Fix.** A host that gives up an attempt of a tool stores a `Suspected` record, as it does for a model. A new owner that finds one counts no failure of an attempt that it did not send.

**Cost.** One record for each tool call whose sandbox is lost. If the host dies before that commits, the failure still counts.

**Test.** `test_an_abandoned_attempts_failure_does_not_count_if_the_later_one_is_lost`.
