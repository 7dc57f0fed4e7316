# A backup that had lost its checksum was restored unchecked

**Who found it.** A tester of the operator's tools.

**How it showed.** A backup with one flipped bit was refused. With its last two bytes cut off as well, it was restored, and a confirmed result came back changed.

**Cause.** The checksum of a Zstandard frame is its last four bytes. The library's `stream_reader` returns nothing at the end of its input, whether or not the frame has ended, and Stoker took its own `End` record as proof that the file was whole. The tests cut 200 bytes or more.

**Fix.** The file is read through a `decompressobj`, which tells whether the frame has ended and so been checked. The only other `stream_reader` reads values from the ledger, which have checksums of their own.

**Test.** `test_a_damaged_file_is_refused_before_anything_is_written` now also cuts one and four bytes.
