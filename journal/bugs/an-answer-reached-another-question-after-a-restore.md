# An answer reached another question after a restore

A question was named only by its event's number. A restore from an older backup keeps a session's generation and runs its later steps again, so a model could ask something else under the same number. An independent tester approved `ls`, restored, and saw the approval run `rm -rf src`.

An answer now also carries its question's time, and the host refuses one whose time differs. A new generation at each restore would have covered cursors too, but it would end every client's handle, also for the sessions that lost nothing.

At first the time was optional, which left `stoker answer` and plain HTTP unguarded. Now no interface takes a bare number: HTTP requires `at`, and the client and the command line take an id that holds both. A rehearsal still uses numbers, since it has no restore.
