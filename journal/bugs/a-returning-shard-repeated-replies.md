# A shard that came back to its host repeated replies

**Who found it.** A tester, on real processes whose hosts were cut from the ledger every few seconds.

**How it showed.** In 72 of 1,590 views, a viewer that had a whole reply got it again from `offset` 0. The model had run once, and the final text was right. Forty-eight simulated cuts had not shown it.

**Cause.** A cursor says which calls have ended by a number, which grows with each owner. An owner that completed a reply from the journal dropped the viewer's position in it, but left the number as it was. That was harmless at any later owner but the first, which keeps ended calls for 90 s. When the shard came back there, the call was above the viewer's number and had no position, so it looked new. Logging each cursor on real processes showed it, in all five cases that were read.

**Fix.** A viewer that has caught up takes at least the present owner's first number.

**Test.** `tests/live/test_returning_viewers.py`. It needs the shard to leave and to return, with the reply's end seen only in between. `test_storm_of_cuts.py` does that at random.

**Results.** The tester's script had 33 repeats in 1,590 views before the fix, and none after it, in one run each. A larger form of the random test failed in 20 of the first 29 seeds before, and in none of 160 after. It also showed a worse symptom of the same cause: a reply could be sent again after the event that replaces it, and so stay on the screen.

## A cancelled reply

The same file tests another gap. A new owner completed only the replies that had ended well, so a viewer who was away at a Stop kept less text than the agent did. The cancellation's entry already held that text. It now has the call's label too, which marks it as a reply and keeps it past its agent's end.
