# Open in the ledger

The tests are in `tests/known/test_ledger.py`. In both, A stays up, B restarts and C is away, and one disk may go back in time.

## B loses power, or its supervisor is killed

**No rule is safe if C left just before.** In one run, C died and B restarted on a whole disk. In another, A was cut off, B and C confirmed a write, C died, and B's disk went back to the same bytes as in the first run. A and B are in the same state in both, so a rule that resumes in the first loses the write in the second. Only C, a counter that cannot go back, or an operator can tell them apart.

**If C left long before,** A and B could take it out of the voters, and either could then restart in any way. That half is built: one of two voters resumes beside the other. But Stoker does not remove C by itself. While C has no seat, it cannot stand in for A or B. If it was only cut off, and B dies as it returns, A and C are a majority that cannot commit, where today they carry on. If B's disk is lost, A and C need `force-start --alone`, where today they need nothing. So the removal trades one stall for two, and C must copy the whole ledger after each absence. With five, a second removal would shrink the quorum. An operator who knows that C is gone removes it with `stoker ledger replace`.

**A note in `/run`** would cover a supervisor that is killed with no reboot. It trails the log, so it would vouch for a disk that went back by less than that. It was not built.

## B stopped cleanly beside both, and its witness has died

The witness is A or C, and is chosen at the stop. Suppose that B could resume beside either. A and C are cut off from each other, so each sees what it would if the other had died. B resumes beside C, and they confirm a write. B's disk goes back to its image from the stop, B now reaches only A, and resumes beside it. The write is lost. So at any moment only one may be the witness, and that one can die.

A witness that stops *cleanly* could pass the token on. That was not built: with five, two witnesses' tokens could end up with one member, and such a witness can itself resume, which restores the majority.

## The disks of A and B both fill

This is [fixed](bugs/two-full-disks-waited-for-the-third-member.md).

**Raising etcd's NOSPACE alarm before the disk is full does not help.** The hope was that etcd would then stop writing, stay up and keep its witness. But etcd checks that alarm when it applies an entry, which is after the entry is in every member's log. On three members of 3.5.16 with the alarm raised, 600 writes of 500 KB were all refused, and one member's folder still grew from 138 to 382 MiB in under 6 s. Hosts repeat refused commits, so the disk would fill all the same. The alarm also stops the whole ledger, where one full disk of three stops nothing today, and it cannot keep another program from taking the space.

## B was frozen while A was started alone

If B's log grew within 30 s of the thaw, it cannot tell that from a majority that was committing behind a cut. It may then hold the only copy of confirmed writes, so it keeps its disk and says so. Comparing its last commit with the rescuer's age would shorten the 30 s to about 5. That was not built, and nothing else was tried in code: B knows the time of its last commit only from polls, and a supervisor that was itself late would then discard a disk that it now keeps.

## B could not leave a proof of its stop

This has the cause and the test of the first case, and nothing was tried in code. Without Linux 5.6 and the right to trace its child, a supervisor cannot learn where etcd stopped writing, so every stop is like a power cut. Nor can it shorten the timeouts of etcd's sockets, so etcd 3.5 can stay silent for two minutes after a partition. `tests/known/test_open_rest.py` shows that the timeout is missing, but not the silence. On a full file system that copies on write, the record of a stop may be refused although room was reserved. The supervisor keeps it in memory too, so that matters only if it also restarts.

## Large values and the blob store

**A session whose large value waits cannot be closed.** Its records commit in order, and its end would follow a record that has no blobs. Dropping that record needs the session to be replayed without it, which today is done only for a whole shard. A deletion may use the disks' reserve, so it works on a full store. A close may not, since it frees nothing. Nothing more was tried. The test is in `tests/known/test_open_space.py`.

**Large values take a tenant past its share.** [Two attempts failed](bugs/large-values-pass-a-tenants-share.md).

## Limits that follow from the promises

These were once listed as bugs. Each either lies outside [the promises' conditions](../docs/promises.md), or is what a finite store must do.

- **A forced start after a majority of the disks is lost may lose writes and blobs.** A write is confirmed once a majority has it. If that majority was the one lost, no copy is left.
- **Members cannot tell that a majority of their disks went back together.** Every member is then in a state that it was truly in once, so it must act as it did then. Nodes that saw later writes exit, and hosts' own notes catch [shards that had left](bugs/a-ledger-that-went-back-served-old-shards.md) and [tokens that had ended](bugs/a-restore-revived-tokens.md).
- **A batch of the log that cannot be decoded stops its shard.** A damaged copy is read from another member, so this needs every copy to be bad. The batch's bytes are the only record of which sessions it changed, so serving any of them could undo a confirmed write. Such a shard holds up no other, no drain and [no move](bugs/a-damaged-shard-held-its-cell.md).
- **Requests for a session whose row cannot be read are refused.** That too needs every copy to be bad, and the row is the only record of its tenant. An operator can delete it (`test_it_can_be_deleted_and_leaves_nothing_behind`).
- **All tenants are refused at 110% of a quota, and pause at 115%.** The fifth promise says so. Small tenants may use their reserved parts whatever others hold, so their sum can pass the quota, and the rest of the store's room is needed for deleting.
- **Past its second share, a paused tenant's agents cannot end until a session is deleted.** An end stores a result of any size. Without a last limit, ends alone would fill the store for everyone.
- **In a pause, results wait outside the ledger.** So a call can run again if its instance and then its host let go, as the first promise allows. A drain waits rather than have a host hold over 256 MiB of them, and what does not fit a clean-up's room fails with `Paused`. Each is the only choice left once neither the store nor memory has room.
- **Calls wait while their pool has no running node.** The fifth promise asks for an instance of each pool. A node that is down cannot be told from one that is about to return, so the calls fail only once the operator has removed the pool.

## A lead that did not repeat: a silent connection stalls a host for 30 s

On real processes, with and without TLS, packets were dropped between a host and the leader: on one connection in either direction or both, on every connection, on the supervisor's too, and only when large. The slowest message took 0.37 s. It took up to 1.1 s with the leader killed as well, and 4.4 s with the host restarted. With any of a host's connections, up to all three, dropped for good every 5 s under load, the slowest turn took 3.2 s. With those between members it took 0.5 s.

The first version of that last run did show stalls of 50 s. Its rules dropped by port alone, and the load's own client had been given the same port again, so it waited out its timeout. Stoker's client has one of 30 s. The tester's script was not at hand, so whether it had the same flaw is not known.
