# After a client's upgrade, the same `open` or `send` with a set was a conflict

**Found by** a tester of values, as a lead. It was a regression.

**How it showed.** A client of format 2 opened a session with `{8, 9, 10}`. After its upgrade, the same `open` got `Conflict`.

**Cause.** The earlier client wrote a set as Python lists it, `[8,9,10]`, and this one sorts it by its JSON, `[10,8,9]`. The host sees two
lists. Sets inside Pydantic models were always sorted.

**Fix.** A client that gets `Conflict` writes the value as earlier clients did, and tries once more if that is other JSON. The second try
has the same ids, generation and notes.

**Not built.** Letting the host overlook the order of lists would take a real conflict for a repeat. A note that marks sets would serve
`open`, but the host has only a digest of a message.

**Test.** `tests/client/test_earlier_sets.py`.

**Cost.** One more request for a real conflict whose value has such a set. A set of text that an earlier client sent can still conflict, as
it did between two processes of that client, since each process lists it in its own order.
