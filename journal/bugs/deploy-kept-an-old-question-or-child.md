# A deploy kept an old question's schema, or an old child

**Who found it.** A tester of upgrades.

**How it showed.** After a question's type changed, clients still got the old schema, and answers that fitted it were refused. Code that now called `child("staging")` got the answer of a child that had restarted with "production". A replaced child's question stayed open for ever.

**Cause.** Questions were matched without their schemas, and children's records by their path alone.

**Fix.** A question whose schema differs in more than order and descriptions is asked again. A child's restart holds the fingerprint of its call, and a replay that makes another call parks. A call's outcome closes all the questions below it.

**Cost.** A restart's record gains a number.

**Test.** `tests/host/test_changed_code.py`.
