# One silent supervisor kept a member from starting beside a working majority

**Found by** a tester of the ledger. It came in with the tokens that let a cleanly stopped member resume.

**How it showed.** After `force-start --alone`, a rebuilt member waited until the third was rebuilt too. After a replacement, a member that still had the old file waited for the removed one.

**Cause.** Every start took its tokens back first, and with three members that needs an answer from both other supervisors in the file.

**Fix.** A token says that a member id has confirmed nothing since a stop. A rejoin votes under a new id, so the token stays true, and a rejoin no longer waits. A member that resumes still waits for silent supervisors, except those that the barrier shows to have no seat and that its disk does not name as witnesses. The disk forgets its witnesses once their tokens are taken back.

**What was rejected.** Dropping the wait after any barrier. A paused supervisor would keep its token, and later vouch for an image of the disk.

**Cost.** One case is no longer covered. A removed member keeps running unawares and holds a token. The stopped member resumes on an earlier image that still passes the barrier, while the removed one is silent. Then the image of the stop is put back, and the removed member answers again while the others do not.

**Tests:** `test_an_empty_member_joins_a_rescued_one_while_the_third_is_silent` and `test_a_member_resumes_while_its_file_names_one_that_was_removed` in `tests/ledger/test_strays.py`.
