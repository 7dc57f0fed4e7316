# Witnesses vouched for an old image that was copied over a member's files

**Found by** a tester of the ledger.

**How it showed.** A supervisor was paused, its etcd died, and an old image was copied over its files with their inodes kept. When the supervisor went on, the member resumed beside one that had been cut off, and five confirmed messages were gone.

**Cause.** The digest in a stop's token is read when the supervisor notices the exit, so it was the image's own.

**Wrong guess.** I blamed the supervisor's vouching for itself, and undid that. The same script still lost the messages, through a token left with a witness.

**A first fix that fell short.** The supervisor asked the kernel five times a second whether etcd lived, and a digest counted only within 2 s of the last yes. A pause, a death and a copy could fit in 2 s. Then a tester of the operator's tools lost five messages with no timing at all, by copying the image while etcd was frozen. The wrong guess was that a live etcd guards its files. A copy under a *running* etcd passed too.

**Fix.** The supervisor shares etcd's own descriptor of the last segment, through `pidfd_getfd`. Its position outlives etcd, and no copy moves it. A stop is proved only if the segment's whole records end at that position, or within a record that was broken off there. The same bytes are then digested. No clock is involved.

The descriptor carries etcd's lock, and etcd waits for that lock when it opens a segment again. It does so as it starts, and after it has written a new segment's head. So the descriptor is taken only once etcd answers and the segment has more than its head. A member that is stopped just after a start on a proof waits up to 4 s for that.

**Two stalls that this fix bred,** which a tester of the ledger saw in the code. A full disk kills etcd just as it ends a segment, and a full segment gave no proof, since a later one might have been deleted. It now does if the folder's time of change shows that none was begun. That time counts only if it was 2 s old when the folder was listed, since two changes within one tick of the clock look like one. And a segment that was begun during the stop itself was not followed. `tests/ledger/test_tail.py` has both.

**What was rejected.**
- Times of change, and inotify, as proof of a segment's contents. Neither says who wrote, and inotify merges a copier's events with etcd's.
- Asking etcd for its last index before the stop. It confirms more after it has answered, and a crash gives no chance to ask.
- Taking any length that reaches past the position for a write that was broken off. A flipped bit in a length looks the same, so the record must also parse.

**Cost.** There is no proof without Linux 5.6 and the right to trace a child, nor if etcd dies before it serves or before the supervisor has followed it to a new segment. The member then waits as after a power cut. A paused supervisor holds one segment's lock, so etcd deletes none from there on until it wakes. A stop parses the last segment once more. In return, a pause around etcd's death no longer costs the proof.

**Tests:** `test_an_image_that_was_copied_in_place_proves_nothing` and the three after it, in `tests/ledger/test_evidence.py`. The first replaces `test_a_log_that_lay_unwatched_after_its_etcd_died_proves_nothing`, which is now one of its four cases. The other three failed before.
