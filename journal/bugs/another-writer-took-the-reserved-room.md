# Another writer could take the room for the record of a stop

**How it showed.** `test_a_member_that_the_majority_needs_resumes_once_its_disk_has_room` failed in one full run of the suite: the member's disk had no `stop` file. That loses no data. But if its supervisor then restarts while another member is away, the ledger waits.

**Cause.** A supervisor reserves a file for that record, since a full disk may be why etcd stopped. It deleted that file and then wrote the record, and whatever was filling the disk could take the room in between.

**How sure that is.** The race is real, and gives this symptom every time in the new test. The old test did not fail again in 160 runs with added logging, so that this race was its cause is an inference. The other candidate was an etcd that died before it could leave a proof. The test waits for the member's first check, and the supervisor shares the log's descriptor before that.

**Fix.** The record is written over the reserved file, which is then renamed, so no block is freed or needed. The reserved file is now 1 KiB. A file system that copies on write may still refuse, and none was tried. The old test is unchanged.

**Test.** `test_no_other_writer_can_take_the_room_for_the_record_of_a_stop` fills a small disk after every Python call.
