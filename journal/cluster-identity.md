# Telling clusters apart

## The problem

A backup was restored beside its running cluster. It held the directory, so the copy's hosts called the original's
sandboxes, with higher epochs. The copy's tools ran there, and the original's sandboxes then ignored their own hosts.

Nothing in 0.3.0 said which cluster a process belonged to. Reading the code for other ways to mix gave these:

| Way | Why 0.3.0 allowed it |
|---|---|
| A copied folder of `dev` | It holds the directory too |
| A copied folder of `up` | Its members cannot listen, but its nodes started at the same moment and enrolled in the original's ledger |
| Copied member disks, at new addresses | etcd takes its peers from the disk, not from its flags, so it would call the original's members under an id that they know |
| A file with a foreign member | A client believed whichever etcd answered first |
| A node that lives through a restore | It noticed a lower revision only in the answer, after its write had landed, and not at all once the new ledger had passed the old revision |
| A foreign supervisor | Its report of "no log" counted as that of the member whose address it had |

## Where the identity comes from

| Option | Verdict |
|---|---|
| etcd's cluster id | It is a hash of the peer addresses, so a restore in place keeps it. SQLite has none |
| A name in the file | Existing files have none, and a copied file copies it |
| Only leaving the directory out of a restore | It mends the one case that was seen, and none in the table above. It is done as well, or the copy would knock at the original's nodes for ever |
| A random value in the ledger, outside backups | Chosen. Old data gains one at its first start |

`up` and `dev` draw a new one at every start. They hold the folder's lock and start every node, so nothing lives through
it, and they need not know whether the folder is a copy. Two copies of an `up` folder share their ledger's addresses but not
their lock file, so `up` also holds the first address as a UDP port.

## When the ledger is checked

| Option | Client, us a commit | Three members, us a commit |
|---|---|---|
| Once for each connection, at 0.83 ms | 446 (285 to 546) | 2,950 (1,980 to 3,540) |
| A guard in every transaction | 485 (282 to 524) | 3,100 (2,080 to 3,280) |

These are medians and ranges of CPU time over eight rounds, from `experiments/identity-guard/compare.py` on four shared cores.
The difference is within the noise, so cost did not decide. A guard covers only transactions, and not reads, status calls or
a supervisor's changes of membership. It would also look like a lost shard to its caller. A connection ends with its etcd
process, and a restore fills only a ledger that no node has used, so one check for each connection is enough.

A member is ours if most of the voters that it lists are in our file. That holds while one member is being replaced, and needs
no majority to be up. The first version compared peer addresses alone. That shut out a disk that an operator forces to start
alone on another machine, which keeps its old peer address, so a matching name and client address count too.

We guessed that such a forced member calls nobody, and let it start beside its original. A test then failed now and then, with
`tocommit is out of range`: as etcd replays its log it adds the old members before it removes them, and the original's leader had
sent it a heartbeat. `force-start` now refuses a moved disk while any member that the disk names is listening.

A member that holds no identity is passed over, and does not stop the node. It may only be catching up. And a node that exited
at an empty ledger would be restarted, and would found a new cluster there before the restore could run.

## Which cluster a node belongs to

A node has only its file and its folder to go by. Three checks cover different mistakes:

| Check | Catches | Misses |
|---|---|---|
| A note in the node's folder | Another cluster at the very same addresses | A node that has never run |
| The file shares a node with the ledger's records | A new node whose file names a foreign ledger | A copy of that cluster's own file |
| The node's namesake does not answer at its last address | A copied file and folder with new ports | A copy whose original is down, which is a move |

The second check first compared addresses alone. Two files whose port ranges overlap pass that, so it compares names too.
A restore lets in nodes with any note, since its operator may have no node's folder at hand. The second check still applies.

## Keys and fences stay

Mixing the identity into `step().key` would keep a trial copy from using the original's keys. It would also make every step
since the backup run its effect twice after a real disaster, which is what the key is there to prevent. Raising every fence at
a restore would help after a disaster, and let a trial copy lock the original out. A restore cannot know which case it is in,
so both stay as they were, and the manual says what follows.
