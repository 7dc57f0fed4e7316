# A stand-in's reply does not fit a date

**Who found it.** A tester who followed the manual.

**How it showed.** `returns=` failed with `BadReply`.

**Cause.** The schema's `format` was ignored.

**Fix.** Each format has a sample. A `datetime` has no format in its schema, and still fails.

**Cost.** None.

**Test.** `test_a_sample_fits_its_schema`.
