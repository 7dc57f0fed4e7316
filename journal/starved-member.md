# A ledger member that is short of CPU

## The problem

In [the run of ten cells](ten-cells.md), one member fell 472,000 entries behind in applying its log. **The cause is [fixed](bugs/a-starved-member-fell-further-behind-with-each-pass.md), but nothing bounds the backlog of a member that is too slow even without compaction.**

`experiments/starved_member/lag.py` commits about 400 times a second, at 3 MB/s, to a ledger of about 0.7 GB. It stops one follower's etcd for most of every 20 ms. The follower runs for longer than is asked, since sleeps overshoot, so the time of a batch of compaction is the better measure of how starved it is. Each row is one run, with the whole ledger and its client on two cores. The leader took 8 to 15 s for a pass of compaction, and began one every 30 s.

| etcd | Awake, ms; run, s | Batch, ms | Pass, s | Entries behind | Passes: its own, the leader's | MB in use: its own, the leader's |
|---|---|---|---|---|---|---|
| 3.5.16 | 2; 120 | 43 | 12 | Up to 1,300, and it catches up | 4, 4 | 801, 801 |
| 3.5.16 | 0.8; 130 | 69 | 16 | Up to 7,100, and lows of 1,700 or more later on | 4, 5 | 681, 728 |
| 3.5.16 | 0.8; 300 | 66 | 17 | Up to 4,600, and it catches up | 9, 10 | 690, 712 |
| 3.5.16 | 0.5; 200 | 79 | 19 | Up to 7,000, and it nearly catches up | 7, 7 | 718, 777 |
| 3.5.16 | 0.1; 300 | 114 | 24 | **20,000, and growing steadily** | 8, 11 | 658, 665 |
| 3.5.30 | 2; 120 | 22 | 27 | Up to 440 | 2, 4 | 930, 773 |
| 3.5.30 | 0.8; 130 | 44 | 40 | Up to 1,400 | 2, 4 | 992, 676 |
| 3.5.30 | 0.5; 200 | 66 | 49 | Up to 5,900 | **2, 6** | **1,266, 748** |
| 3.4.23 | 0.5; 200 | 52 | 58 | Up to 2,000 | **3, 6** | **1,151, 787** |

A batch is 1,000 keys on 3.5.16, and 250 on the others. Other tests were probably loading the machine during the last two rows, and certainly during the one of 0.1 ms.

## The cause

The leader begins a pass once its own last pass has ended. Nothing asks whether the followers have finished theirs.

- On 3.5.16, a starved member applies little during a pass (etcd's report 19406). Once a pass and the catching up take over 30 s, its backlog grows without limit.
- **A newer etcd moves the backlog, and does not remove it.** I had expected it to be the cure. An etcd that pauses between batches keeps applying, but its passes queue up, and its file grows instead. Hosts judge the ledger's space by its fullest member, so by the code this would in the end pause tenants. I did not run it that far.

Debian's testing and unstable suites have 3.5.30. Debian 12 has 3.4.23, and conda-forge has nothing after 3.4.16. `make etcd` still fetches Debian 13's 3.5.16.

## The options

| Option | Verdict |
|---|---|
| The leader puts a pass off, for up to five minutes, while a member is over 500 entries behind | It works on 3.5.16. See below |
| Restart a member that is far behind | Not tried. It would read the same backlog from its log again |
| Have it discard its disk and copy the ledger | Not tried. It gives up a good copy and a vote, and asks more work of a starved machine |
| Slow the commits to its pace | Not tried. One starved machine would then slow its whole cell |

The first is `paced_compaction.patch`, beside the script. Fewer passes are less work, since each reads every live key. Beside the run of 0.1 ms, the member was at most 7,800 entries behind and caught up after each pass, with 1.6 GB resident in place of 2.2. Beside the runs of 0.8 and 0.5 ms, it changed little.

That patch is not in the release. It cannot see the queued passes of any other etcd, and it does nothing for a member that is too slow even without compaction. It also lets one starved member keep five minutes of garbage on all of them, which counts against the tenants' space, and I have not measured that under `peak`. The rule that was built covers every version: **begin a pass only when every member that answers has finished the last one and caught up**, unless the ledger is half full.

The expected-to-fail test in `tests/known/test_ledger.py` stalls one sync of a follower's data file, commits 6,000 entries, and counts those that the follower has taken and not applied. It holds about 6,000 on 3.4.23, 3.5.16 and 3.5.30 alike. Pacing the passes would not make this test pass, since it asks for a bound whatever holds the member up.
