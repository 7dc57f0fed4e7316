# A reply went back with another's reasoning, or without its signature

**Who found it.** A tester of the frameworks.

**How it showed.** Two replies with one text swapped their reasoning. Removed reasoning was sent anyway. Trimming a history, or naming an agent, dropped signatures.

**Cause.** A reply was known only as the next message of an unchanged chat, and only by its text and calls.

**Fix.** Each reply is remembered by itself. It is restored if its text, calls and any reasoning that the framework holds agree. Its neighbour and its place break ties, and a message that is still ambiguous is sent as the framework wrote it.

**Cost.** An agent keeps its replies in memory until it ends or restarts. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** The last three tests of `tests/integrations/test_replays.py`.
