# A blob was synced through another descriptor than the one that wrote it

**Who found it.** A review of the blob store, by reading.

**How it showed.** It was not seen in a run.

**Cause.** A draft was closed and opened again for its sync. If its write had failed and the kernel had dropped the file in between, the sync would succeed.

**Fix.** The descriptor stays open until the sync. The blob server raises its limit of open files, since each blob of a batch now has one.

**Cost.** None.

**Test.** `tests/blobs/test_folder.py::test_a_draft_is_synced_through_the_descriptor_that_wrote_it`.
