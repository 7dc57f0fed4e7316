# Old sessions parked over the order of a union

**Who found it.** A tester who followed up suspected bugs.

**How it showed.** Two agents asked for one union, written in two orders. Sessions that began on 0.3.0 parked after a plain restart.

**Cause.** Their codecs were cached by equality, so the schema was that of whichever agent a worker ran first.

**Fix.** They are cached by spelling too, as newer codecs are.

**Cost.** A session that has already sent the other agent's order now parks at every replay, and not only at some, until its union is written in that order.

**Test.** `tests/workflow/test_exact_conversions.py`.
