# A rollback erased a field that newer code had saved

**Who found it.** A tester of upgrades.

**How it showed.** A deploy added a field to a Pydantic model. One read-only call on a sandbox with the old code, in a rollback or halfway through the deploy, erased the field's value for good.

**Cause.** Loading deleted the fields that the running class lacked, and the next snapshot was written without them. Slots and msgspec's structs had the same flaw.

**Fix.** A load sets such fields aside, and the next snapshot writes them back with their record. Parking instead would have stopped every deploy that removes a field.

**Cost.** A removed field takes room until its record is replaced. A copy that old code makes of a record lacks the field. A snapshot's nodes gain `carried`.

**Test.** `test_random_edits_and_rollbacks_change_no_saved_value` in `tests/workflow/test_deploying_objects.py`.
