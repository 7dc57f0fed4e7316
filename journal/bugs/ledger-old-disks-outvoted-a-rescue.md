# After a start alone, returning disks outvoted the rescued one

**Found by** a tester of the ledger.

**How it showed.** One member missed two elections, was started with `force-start --alone`, confirmed five messages and was restarted. The other two returned on their disks. They had the later term, so they were chosen and formed the old ledger, without the five messages. When the rescued member came back it resumed as a cluster of one, and the other two discarded their disks, with five more confirmed messages.

**Cause.** etcd's `--force-new-cluster` keeps the cluster id and the member id, and Stoker kept its `founding` value. So two histories had one name, and their logs were ranked by term and index, which mean nothing across a fork.

**Fix.** Before etcd starts alone, the supervisor adds a random mark to the `founding` in the disk's stamp. Before it serves, it writes the same value to the ledger, where members that join read it. A disk whose value is a beginning of another's is from before that rescue. It is never chosen, takes no witness's or operator's word while the rescued disk is in sight, and is discarded after a barrier of the new history. Two rescues of one ledger have values of which neither begins the other, so they count as different ledgers. An earlier release's supervisor also takes them for different ledgers, and waits.

The same mistake was in two more places. Disks with no stamp counted if they were a majority, and now do not beside a rescued one. And an image from when the member was the only voter could be chosen beside the member that joined it, and would then elect itself. The stamp now says `alone` until a second voter is seen, and such a disk does not start if it lacks another's commits.

**What was rejected.**
- A counter of rescues. Two rescues from the same ledger would have the same number.
- Marking the disk once etcd answers. A crash in between leaves a cluster of one that passes for a member of the old ledger.
- Starting the rescued disk by itself once all the others have reported older ones. An operator may have given the rescue up and gone on with the old disks. One stray image would then erase a majority. Nothing on the disks shows which came last, so the ledger waits and names the command.

**Cost.** A rescued member that restarts before a second has joined needs `force-start --alone` again, even beside old disks. The tester's script expects the old disks to start at that point, so it now stops in its set-up. With the command added it holds. While there is one copy, the mark has one copy too: if that disk or its stamp is lost, a majority of old disks resumes the old history.

**Tests:** the first six in `tests/ledger/test_rescue.py`.
