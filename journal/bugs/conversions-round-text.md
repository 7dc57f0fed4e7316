# Conversions rounded numbers and times in silence

**Who found it.** A tester of objects and values.

**How it showed.** A `Decimal` of 19 digits became a float, midnight in Tokyo became a date, and 23:59:59.999999999 became the next day.

**Cause.** The comparison accepted any conversion of text.

**Fix.** From rules 5, text that becomes a float or a time is compared with its exact value. Midnight in UTC may still become a date, since JavaScript writes dates that way.

**Cost.** Clients that send nanoseconds to a `datetime` are refused.

**Test.** `tests/workflow/test_exact_conversions.py`.
