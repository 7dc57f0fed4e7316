# A chat that a restart carried sent the wrong words

**Who found it.** A tester of upgrades.

**How it showed.** A prompt gained its first field, and the chat sent "Never push to {branch}." from then on. A text that was named with `was` kept its old words.

**Cause.** A stored prompt with no values was never checked for fields, and stored plain messages were never compared with `was`.

**Fix.** Refusing every unfilled field would refuse prompts whose braces are mere text. So the first run records the fields that it found, and a replay under other code parks at any other. A session does not move to a version that adds one. A stored message that matches `was` becomes that prompt.

**Cost.** One small record for a run that is passed a prompt with such braces. Apart from the move, this needs rules 5.

**Test.** `tests/host/test_changed_code.py`.
