# A client's value was changed after a 200

**Found by** a tester of clients.

**How it showed.** `dry_run=True` arrived as false, 500 as 50000, and bytes as base64 text. The keys "1" and "1.0" became one. A model's
`Decimal` was rounded, and so was `result(float)`. A set made a repeated `open` a conflict. An integer of 4,300 digits was refused if negative.

**Cause.** The client wrote JSON with no trial, since it does not know the annotation. The host looked only for long integers. Pydantic
reads every number through a double. Sets were written in hash order. msgspec counts the sign as a digit.

**Fix.** The client reads each record back with the record's own class, sorts sets, and notes where it had bytes. The host compares the
parsed JSON with the decoded value, by the same comparison as everywhere else, so it refuses merged keys and keys that no field takes.
A number that lands on a `Decimal` is read again as text. The long negative goes through the standard library's parser.

**Tests.** `by_open`, `by_send` and `by_http` in `tests/workflow/test_doors.py`, and `test_sets_are_written_alike_in_every_process`.

**Cost.** A message that is not plain JSON is parsed three times. An unknown key inside an argument or a message is now a 400.
