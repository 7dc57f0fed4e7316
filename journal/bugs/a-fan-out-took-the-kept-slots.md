# A fan-out of short calls made others' short steps late

**Who found it.** The audit's probe `neighbours`.

**How it showed.** When one agent started more calls of 1.9 s than there were slots, other sessions' steps of 0.3 s took over three times as long.

**Cause.** Any short call could take a kept slot. A fan-out's calls took them all at once, and none came free until they all ended.

**Fix.** A session or tenant with at least five short calls running, in over a quarter of the slots, leaves the slots that the others' short calls have needed in about the last 30 s. [The first form of this rule](../policy-fan-outs.md) knew only one session, and acted on small pools too.

Without the floor of five calls, a crowd on two sandboxes of 8 slots kept 3x on 19 seeds of 20, where it had on all 20.

**Cost.** A fan-out loses up to a quarter of the slots while others have lately needed them, even if they have just stopped. Its own calls could then be late beyond 2.25 times the slots, which [a later fix](a-fan-out-s-own-calls-were-late-too-soon.md) raised to 2.6. That follows the promise's rule that lateness falls on those who hold the most. Alone, it still gets every slot.

**Test.** `tests/policy/test_slots.py`.
