# A key that a method read into headers reached the ledger

**Found by** a tester of stateful objects.

**How it showed.** A first-use block set `Authorization` from a file, in an httpx client's headers or in a dict that had other entries, and the snapshot had the key.

**Cause.** httpx keeps them in `_headers`, which the block does not name. A dict that the import had filled was never taken for something loaded.

**Fix.** If a block that reads a file gives either an entry that looks like a secret, it is left out while it is as the block left it, and the block runs again. Where it must be saved, such an entry is refused if some line reads a file straight into that key.

**Cost.** That refusal is new. `objects-before-state-was-self.md` has what is still saved.

**Test:** `test_a_header_that_a_block_reads_from_a_file_is_read_again` and the case `HEADERS` in `tests/workflow/test_inside_resources.py`.
