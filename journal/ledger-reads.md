# Reads without etcd's read index

## The problem

The audit cut each ledger member off from its peers in turn, and sessions stalled for 0.8, 9.4 and 7.2 s. A new leader
takes under a second.

## Finding it

**Wrong guess: reconnection.** The two long stalls followed the healing of an earlier cut, so I suspected that the healed
member was still in TCP's backoff and that no majority was left. Six cuts in a row, with every member's term and leader
logged ten times a second, showed each back within 2 s and no turn over 1.4 s.

The lengths were the clue: a lapsed sandbox lease costs 6 s and more, and a lease was renewed by a read. So I cut the leader
off under eight readers and a writer. Writes always resumed within 1.4 s, and in 14 of 24 cuts some reader got no
answer for 5.6 s or more. Those cuts stalled turns for 4.2 to 9.1 s.

A new leader silently drops a request for its read index until it has committed an entry of its own term. etcd 3.4.16 has one such
request out at a time, for all of a member's reads, and waits 6 s for it. Our clients made that likely: they are told
"leader changed" at the very moment of the election, and try the next member at once.

## Options

| | |
|---|---|
| Require etcd 3.5, which asks again | conda-forge and Debian 12 have only 3.4. Releases before 3.4.42, 3.5.28 and 3.6.9 can also answer a read with stale data after a leader's pause |
| Make every read a transaction with an empty write | A page of 4 MB would be read while no write can be applied |
| An empty write, then local reads that must show its revision | Chosen |

The write deletes an absent key, so it makes no revision and nothing to compact. A large read pays for it once. Any member that
has reached that revision can serve the pages, and one that has not is passed over. Small reads inside a transaction, such as a
lease's renewal, carry the empty write themselves.

The price is a log entry and its sync for each read, which a busy ledger shares with the hosts' commits.

## Result

The same 24 cuts, at the same time on the same overloaded 4-core VM, with etcd 3.4.16: the longest turn was 0.8 to 2.1 s.

## One member

Before 3.4.21 and 3.5.5, a cluster of one answers while its sync is still under way. Raft takes up the next entry only after that
sync, so on such a ledger the client follows every call with an empty write.
