# A file with another number of members was accepted

**Found by** a code review as a lead, and shown by a tester of the operator's tools.

**How it showed.** A file was cut from five members to three. At the next restart two members started, could not elect, and kept the third waiting. Nothing named the cause.

**Cause.** Supervisors counted a majority of the file, and etcd one of its own list.

**Fix.** The stamp holds the number, and a member whose file differs exits and says so. A member with no stamp goes by the others' reports, and waits.

**Cost.** None. **Test:** `test_a_file_with_another_number_of_members_is_refused`.
