# A client skips events after a restore

**Who found it.** A tester who followed up suspected bugs.

**How it showed.** A client that ran across a restore missed two of three new events, with no error.

**Cause.** Its cursor was a bare number, which the restored session gave to another event.

**Fix.** Clients and stream ids also give the time of the cursor's event. Reading or dropping from an event that the session no longer has is a `Conflict`. The cluster's lineage would also have refused cursors that are still good. The time goes in a header, since earlier hosts refuse unknown parameters.

**Cost.** A stream's ids have a third part. A bare number, or a cursor whose event has been dropped, cannot be checked.

**Test.** `test_a_cursor_from_before_a_restore_is_refused` in `tests/host/test_true_answers.py`.
