# A member with lost blob files was shown as running

**Who found it.** A tester of the blob store.

**How it showed.** Members were harmed one at a time, with a wait for `running` after each. Files cut to nothing lost 4 of 40 messages, and folders emptied under running members lost 8 of 8.

**Cause.** The index trusted file names, and nothing looked at the folder again until the daily check.

**Fix.** The store compares sizes as it opens. Each round looks at one file in every shard's folder, and at all sizes if one is wrong. A comparison with another member counts only if it began after the last damage was found.

**Cost.** One `stat` for each file at the start, and one for each shard every ten seconds. Rot that keeps a file's size is still found only by reading it.

**Test.** `tests/blobs/test_lost_files.py`.
