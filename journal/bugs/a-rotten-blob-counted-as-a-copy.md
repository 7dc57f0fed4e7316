# A rotten blob counted as a copy for `ledger replace`

**Who found it.** The blob store's developer, by reading.

**How it showed.** In a test, the wait for copies ended while a member's file had the right size and the wrong bytes.

**Cause.** Members compare names and sizes, and read their files only once a day.

**Fix.** The command has each remaining member read all its files, and counts rounds of copying only after that. A server that restarts meanwhile is asked again.

**Cost.** The command takes as long as reading the blobs at the disk's full speed. Members of 0.5.0 ignore the request.

**Test.** `tests/blobs/test_lost_files.py::test_a_rotten_file_is_no_copy_when_a_member_is_replaced`.
