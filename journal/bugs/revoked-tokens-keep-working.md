# A revoked token went on working, or came back

**Found by** testers of the operator's tools and of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Deleting the only token left it working | The watch refused a file with no tokens, and so kept the old ones. Any typo beside a revocation did the same | If a token's hash has left a file that cannot be used, the nodes stop until it can |
| A token that was revoked or added while the app was imported was put back as it had been | The start read the file, imported the app, and wrote the file from what it had read | The slow work comes first. The file is compared again just before it is written, under a lock that `stoker token` takes too, and a change refuses the start |
| Nodes other than hosts served `/metrics` with no token, or a revoked one | `up` restarted only the hosts | It restarts every node |
| A token that was revoked while `dev` was stopped came back with a restore | The ledger learns of tokens when a host starts | A backup notes the hashes in its cluster's file, and a restore keeps only those |

The last was a lead from reading, and the new test repeated it.

The first fix looked for the hash in the file's raw text, so a token whose lines were commented out went on working. A second tester found that, and comments are now left out.

Keeping the hosts up and answering 401 to all would let sessions go on while the file is bad. It needs a third state in every node, "closed, with no tokens", which no file can
express. Stopping needs none, and loses nothing.

**Cost.** A change of tokens under `up` now restarts sandboxes too, so running tool calls run again. It also ends a mixture: the hosts alone used to load whatever app was on disk.
An editor takes no lock, so an edit in the instant between the comparison and the write can still be overwritten.

**Tests.** The three tests of tokens in `tests/cluster/test_folders.py`. `test_a_token_takes_effect_and_lasts` used to *require* that the last token kept its tenants.

## A change of tokens applied other edits

Another tester of the operator's tools ran `stoker certs` and then `stoker token` on a running `up`. The hosts restarted with the new `[tls]` table against a plain ledger, and never served again. Any node that `up` restarted read the file as it
was by then. They now read a copy, which gets only the changes of tenants (`test_a_change_of_tokens_applies_no_other_edit`).

Still open: the restart also loads whatever *app* is on disk. Live sessions of a version that it lacks park until that version is back in `previous`. The cure is to change tokens without a restart, which has not been tried.
