# One record in a client's message changed how another was read

**Found by** a tester of clients.

**How it showed.** In `[Cell(Decimal("1.5")), Cell("007")]`, with a field of `Decimal | str`, the first arrived as text. In a list of two
reminders at nine in Paris and nine in Berlin, the time that `__post_init__` worked out was an hour off.

**Cause.** The client checks each record alone. One that needs the `literal` manner set it for the whole message, and the others had not
been checked in it. Two times with the same clock and offset are read once for each zone and compared, but by their JSON, which leaves out
attributes that are no fields.

**Fix.** If any record needs that manner, all are checked in it. The readings are compared by all their attributes. Both values are now
refused, as they are between an agent and a tool. A manner for each part would carry the first, but Pydantic reads a value in one mode.

**Tests.** `tests/workflow/test_clients_records.py`.

**Cost.** One more check of each record, in such messages alone.
