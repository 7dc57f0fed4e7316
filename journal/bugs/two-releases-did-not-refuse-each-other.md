# Two releases with different messages did not refuse each other

**Who found it.** A tester of the operator's tools.

**How it showed.** A node of 0.5.0 that was left running joined the new ones, and logged batches that it could not decode. No wrong answer was seen.

**Cause.** Several fixes had changed messages, and none had raised the protocol's number.

**Fix.** The number is 8. Nothing yet fails if a message changes without it.

**Cost.** The upgrade cannot be a rolling one, which the new format already ruled out.

**Test.** `test_another_protocol_version_is_told_ours_and_refused`.
