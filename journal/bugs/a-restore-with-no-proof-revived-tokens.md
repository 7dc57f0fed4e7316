# A restore with no proof of later revocations brought tokens back

**How it showed.** [Hosts' notes](a-restore-revived-tokens.md) left two holes. With no note, a revoked token worked again. A host that had missed a revocation installed the last token that it had seen. And until a host with a note had started, the others served the backup's tokens.

**Fix.** The restore's last transaction writes a hold, under which no token counts unless it was issued or enabled afterwards. It also stores the digest of one new operator's token, which the command prints.

| Question | Choice | Why |
|---|---|---|
| One mark for each token, or one hold? | One hold | A host's note can install a token that the restore never saw. And 5,000 tenants are disabled and enabled by one write |
| Are the file's tokens held too? | Yes | A command can revoke one, and the file still has it. Only one that `stoker token` made later is exempt |
| Does the printed token get a tenant of its own? | No | A second tenant makes the sessions of a cluster with one park, if a model server cannot be shared. It is a second token of an existing tenant |
| Must an operator always act? | No | The manual's restore keeps the hosts' folders, and would lock every client out for nothing |

**What counts as proof.** The host that stores a change now saves its note before it answers. So every confirmed revocation is in some host's note, and the notes of all hosts are a proof. One host's note is not. Three false proofs had to be closed:

- A host that begins a note during a hold would have one at its next start. Such a note is marked, until the hold ends.
- An operator may cut the file down to the hosts that survive. A note lists the hosts that it knew, and all of those must report.
- A note that could not be saved is out of date, so it is deleted.

**What no design can close.** If every host's folder comes back from an old snapshot, the notes look complete. The manual says to delete them. Notes of format 5 do not list hosts, so for them the file's list is trusted.

**Cost.** Tokens get 401 from the first host's start to the last one's. A script that restores into new folders needs one more command. A change of a tenant waits for one small file to be synced.

**Test.** The last four of `tests/cluster/test_restored_tokens.py`, which replace two expected failures, and `test_tokens_go_with_a_backup_and_are_given_up_only_on_request`.
