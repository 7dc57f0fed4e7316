# A replaced file was saved cut short

**Who found it.** A tester of workspaces.

**How it showed.** A JSON file that a background program replaced by rename came back as a new version with an old length.

**Cause.** The save read as many bytes as the scan had seen, from whichever file had the name by then.

**Fix.** The size comes from the open descriptor. It must fit `max_bytes`, or a huge file that was swapped in would be read for hours.

**Cost.** None.

**Test.** `test_a_file_that_is_replaced_after_each_scan_is_saved_whole` in `tests/workspace/test_hidden_changes.py`.
