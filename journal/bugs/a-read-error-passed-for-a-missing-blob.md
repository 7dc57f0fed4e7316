# An error in reading a blob passed for its absence

**Who found it.** A review of the blob store.

**How it showed.** After one I/O error the reader got `BlobMissing`, and the member stopped offering what might be the only copy.

**Cause.** `Store._read` treated every error but a shortage as damage.

**Fix.** The answer carries the error, so the reader waits. The member tries such files again in each round.

**Cost.** A session whose only copy can never be read waits, where it used to be called unreadable. Answers have a new field.

**Test.** `tests/blobs/test_lost_files.py`.
