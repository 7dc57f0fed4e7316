# After an upgrade, a large object could not be saved

**Found by** a tester of the operator's tools; format 2 did not have it.

**How it showed.** An object with 200,000 dataclasses, or 130,000 Pydantic models, failed every call with `TooLarge`. One with 40,000 and a timeout of 3 s timed out.

**Cause.** A graph has a node for each record, date and list, so it is up to three and a half times the size of the JSON, and slower to write. It had the same limit, and its writing counted against the method's timeout.

**Fix.** A graph over the limit is compressed, if its texts and the count of its other values are within it. A worker of one object tells its node when a timed method has returned, and the save then has the limit of a restore.

**Rejected.** Compressing whatever is too large would let a text of any size through if it repeats, and the limit would then depend on luck.

**Cost.** One more message to the node for each timed method. Saving many small records is still slower than in format 2, and in a shared worker it still counts against the timeout, since it holds up every other call there.

**Tests:** `test_many_small_records_that_fit_as_json_are_saved` in `tests/workflow/test_snapshots.py`, and `test_saving_an_object_is_not_part_of_a_timeout` in `tests/sandbox/test_restoring.py`.
