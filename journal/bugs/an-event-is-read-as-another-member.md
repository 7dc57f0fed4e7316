# An agent's `Reject` reached its client as `Approve`

**Found by** a tester of values, as a lead.

**How it showed.** An agent emitted or returned `Reject(order=7)`. `next_event(Approve | Reject)` and `result(Approve | Reject)` gave
`Approve(order=7)`, since the two models have the same fields and no tag.

**Cause.** `a-record-arrives-as-another.md` closed this only for what a client sends.

**Fix.** An event and a session's result name their records' classes in their notes, and the client makes the same check as the host. The
event is not lost: it can be read as its own class, or with no type. An event's fingerprint now covers only its JSON, or renaming a class or
its module would have parked live sessions.

Only records are named. A date or an enum in a union with `str` is still read as text, since refusing that would leave an event unreadable
by its own model, long after the agent could have been told.

**Test.** `tests/workflow/test_records_for_clients.py`.

**Cost.** About 50 bytes for each class at each place, and one more walk, for an event or a result that holds a record. Plain JSON and
tagged structs, such as the gateway's events, cost nothing more. A replay no longer notices that an event's zone or unset fields differ.

**No bug.** A `receive()` with no type gives plain JSON, so a `Reject` is a dict from then on. A tool that takes that dict as
`Approve | Reject` gets the first member that fits, as for any plain data. The manual now says so.
