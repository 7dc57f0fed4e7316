# A fan-out's own calls were late sooner than promised

**Who found it.** A reviewer of [the fix for fan-outs](a-fan-out-took-the-kept-slots.md), which caused it.

**How it showed.** One agent made 80 calls of 1.9 s on 32 slots, just after eight other sessions had stopped. The last calls took four times their service time. Release 0.5.0 took three.

**Cause.** The fan-out always left every slot that the others had lately needed, up to a quarter. So it had 24 slots and took four rounds, though 27 would have done and five were enough for the others.

**Fix.** A fan-out takes up to half of those slots, but only if that lets all of its calls run in three rounds. The others' calls then take two rounds at worst. A larger fan-out is late in any case, so it still leaves them all.

The first try counted the calls at the sandbox, and changed nothing. A host sends only 32 more calls than the pool has slots, so the sandbox saw 64 and could not tell 80 from 9,000. Each step's hint now says how many calls are yet to be sent. Always leaving only half was not built, since it would slow the others beside fan-outs that gain nothing by it.

**Cost.** Beside a fan-out of that size, others' short calls can wait for one another, for up to 6 s. A hint is one byte longer.

**What is left.** With `c` slots, of which others lately needed `n`, a fan-out of over `3c - 1.5n` calls is still late. That is at least 2.6 times the slots. No scheduler closes the whole gap: `3c` calls of 2 s need every slot for 6 s, and another session's call of 0.3 s may come just after they start. The promise puts the lateness on the session that holds the most.

**Test.** `test_a_fan_out_of_under_three_times_the_slots_is_prompt` in `tests/policy/test_slots.py`. The gap has an expected failure in `tests/known/test_fairness.py`.
