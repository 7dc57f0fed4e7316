# A session's result and its events lost a time's zone, and which fields were set

**Found by** a tester of values. It stayed open after arguments and messages had been fixed.

**How it showed.** `result(Patch)` gave a model with every field set, so a partial update that an agent had worked out overwrote the rest.
`next_event(datetime)` gave a time in Paris with a fixed offset, and a day later was an hour off.

**Cause.** Notes travel in an envelope around the JSON. An HTTP client reads `result` and `value` as they are, so those two were written
with no envelope, and the comparison was told to overlook what that lost.

**Fix.** They are stored as their JSON, the byte 0x1e and their notes (`protocol/outputs.py`). The API splits them into `result` or `value`
and a field `notes`, which the Python client applies. The comparison's exception is deleted, so a zone that cannot travel is refused here as
at any other door.

I did not store the envelope. The API cannot tell under which rules an event was written, so an old event that began with `$stoker` would
have been unwrapped, and the host would have had to parse each value that it serves. My first `notes` field defaulted to an empty
`msgspec.Raw`, which broke `/openapi.json`, since a default must be written into the schema.

**Tests.** `tests/client/test_notes.py`, and the doors `as_a_sessions_result` and `as_an_event` in `tests/workflow/doors.py`, which the seeded tests also use.

**Cost.** A change of format for rules 3, and a new optional field in the API, which older clients ignore. Notes count towards the 16 MiB.
A `dateutil` or `pytz` zone in a result or an event is now refused.
