# A reply's schema did not say that a field was a time

**Who found it.** A tester who played a newcomer.

**How it showed.** Under `stoker dev`, `returns=` failed with `BadReply` for a type with a `datetime` or a `time`. A real model was told as little.

**Cause.** msgspec gives such a field a `format` only if its type demands a time zone.

**Fix.** The schema of a reply gets the `format`, as Pydantic's does. Sessions of earlier rules keep their schemas, which their journals hold digests of.

**Cost.** An engine that enforces the format always writes a time zone.

**Test.** `tests/standins/test_times.py`.
