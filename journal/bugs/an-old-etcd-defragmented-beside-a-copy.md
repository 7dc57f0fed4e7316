# An old etcd was asked to defragment while a copy could arrive

**Who found it.** A comparison of the ledger with etcd's changelog, and then a tester of the ledger.

**How it showed.** A follower that was sent a copy while it defragmented later resumed on its old file.

**Cause.** Before 3.5.23 and 3.6.5, defragmenting ends by renaming its file over whatever is there. `make etcd` fetches 3.5.16, and Debian 12 has 3.4.

**Fix.** Such an etcd is never asked. A member whose file is full restarts instead, which already gave it a higher limit, and from 3.5 on it defragments as it starts, before it hears any peer. A member that will have proof of its stop does so even while another is away.

**What did not work.** The first attempt committed an entry just before defragmenting, so that the member was not due a copy. That only made the race unlikely, and is gone.

**Cost.** With those releases a ledger that history has filled takes 10 to 20 s longer to recover. Under 3.4 the file keeps its size, and its pages are reused. A supervisor that may not trace its child waits for every member.

**Test.** `tests/ledger/test_maintenance.py::test_an_etcd_that_can_lose_a_copy_as_it_defragments_restarts_instead`, and `test_a_full_ledger_recovers_by_itself` in `tests/ledger/test_supervisor.py`.
