# The four worst draws

Draw 60918 has short steps of 1,678x, and draws 60911, 60923 and 60927 are 1.8 to 2.4 times behind their best peer. All four were traced. No rule that was tried is free, so the policy is unchanged.

Every figure is one run in the rig, on commit `a7ee51a1`. `experiments/small_lines/variants.patch` has all the rules. The variable `X` chooses them by letter, as in `X=Q stoker bench --draw 60918 --rig`.

## Draw 60918: lines that are hardly wider than a turn

Its stated load is 0.98 of the sandboxes, but the roofline ignores the size of the caches. They carry about 160 agents, and admitted sessions want over 2,000. Every peer collapses, and the best has a slowdown of 208.

All four tenants want more than the whole pool, so each gets its own line on each of two hosts. That makes eight lines of about 20 agents, and a turn has up to 15.

1. A turn is let go whole, which takes its line far more than 10% over the limit.
2. Beyond that margin, with full caches, any step must wait. So running agents are held at short steps, outside the budget of late steps.
3. They lose their contexts, and computing those again keeps the pressure up.

About 400 steps are held this way in every 200 s. Holds make 3% of short steps late, and a hold lasts minutes. The p99 is therefore the length of a hold.
The trickle adds to it. It is meant to let one agent go every 10 s in the whole fleet, but each line has its own, and it lets go all the held agents of a turn.

| `X` | Rule | Slowdown p99 | Short steps | Turns an hour |
|---|---|---|---|---|
| | As it is | 24 | 1,678 | 764 |
| A | A new turn must wait whenever a running one must | 30 | 2,496 | 862 |
| B | A new turn must wait whenever the contexts do not fit | 44 | 2,942 | 844 |
| N | A running turn is never forced to wait | 440 | 81 | 433 |
| P | Running turns have a margin of 30% | 318 | 1,975 | 690 |
| W | Their margin grows by a usual turn's width | 297 | 960 | 546 |
| R | Only as many of a turn's agents go as fit | 32 | 1,962 | 819 |
| L | The lines share one trickle | 33 | 1,193 | 768 |
| H | A running turn is held only at its kind's longest steps | 73 | 47 | 784 |
| **Q** | A running turn's step that may be short waits only if the line is a further 32 agents over | 49 | 3.8 | 757 |
| V | Q, for new turns too | 43 | 3.8 | 761 |
| M | Q, only while holds make over 1% of short steps late | 33 | 615 | 780 |
| C | Within those 32, forced holds are charged to the budget | 350 | 34 | 527 |
| RLQ | Those three together | 41 | 3.4 | 759 |

Other combinations with Q gave slowdowns of 37 to 104 and short steps of 3.5 to 13. My first guess was that new turns passed the line, and A and B show that it was wrong. N, P and W show that the forced holds at long steps are needed. Nothing reached 3x, since the queues alone make about 1% of short steps late.

### Why Q was not kept

It trades the main number for the second one, and still misses the 3x. Of the other 29 draws, 24 are unchanged to the last digit. These are the rest. A cell is slowdown p99 / short steps / turns an hour.

| Draw | Seed | As it is | With Q |
|---|---|---|---|
| 60918 | Its own | 24.3 / 1,678 / 764 | 48.9 / 3.8 / 757 |
| 60918 | 1 | 27.3 / 2,073 / 564 | 35.9 / 4.0 / 615 |
| 60918 | 2 | 28.2 / 1,464 / 736 | 38.1 / 3.6 / 725 |
| 60913 | Its own | 5.4 / 3.3 / 390 | 5.4 / 3.6 / 391 |
| 60913 | 1 | 5.4 / 3.8 / 392 | 5.4 / 3.3 / 399 |
| 60913 | 2 | 6.8 / 3.4 / 400 | 6.6 / 3.9 / 395 |
| 60917 | Its own | 21.8 / 2.5 / 2,611 | 23.2 / 2.6 / 2,529 |
| 60917 | 1 | 21.5 / 2.4 / 2,693 | 21.8 / 2.4 / 2,616 |
| 60917 | 2 | 18.0 / 2.4 / 2,935 | 20.6 / 2.5 / 2,921 |
| 60922 | Its own | 15.5 / 1.7 / 2,758 | 13.0 / 1.7 / 2,553 |
| 60922 | 1 | 12.4 / 1.4 / 2,660 | 12.1 / 1.6 / 2,628 |
| 60922 | 2 | 12.8 / 1.4 / 2,810 | 11.0 / 1.3 / 2,786 |
| 60926 | Its own | 5.6 / 1.3 / 8,875 | 5.5 / 1.3 / 8,645 |
| 60926 | 1 | 5.6 / 1.5 / 8,635 | 6.2 / 1.4 / 8,498 |
| 60926 | 2 | 5.6 / 1.3 / 8,504 | 5.4 / 1.3 / 8,242 |
| 60928 | Its own | 3.3 / 1.2 / 238 | 3.4 / 1.2 / 229 |

On draws 60917, 60922 and 60926, whose short steps were already prompt, it finished fewer turns in all nine runs, by up to 7%. It was not run on the GPU rows.
The root is that a small pool's limit is cut into fixed parts. One line for each host, in which tenants take turns by weight, would not have that fault. It was not built.

## The three draws that are behind

All are at 1.4 to 1.9 times the roofline's load. `aware` has about the peers' throughput or more, so what differs is who waits. Each of these peers misses the 3x.

| Draw | Where the slowest 1% lose their time | `aware` | The best peer | U: no budget of late steps |
|---|---|---|---|---|
| 60923 | Holds 53%, admission 40% | 18.3 / 2.6 / 23,292 | 7.5 / 6.9 / 23,928 | 6.5 / 38 / 24,900 |
| 60927 | Holds 50%, admission 42% | 48.9 / 1.4 / 20,479 | 24.7 / 33 / 19,440 | 15.2 / 28 / 25,611 |
| 60911 | Admission 93%, holds 6% | 147 / 5.1 / 2,596 | 80 / 775 / 2,247 | 169 / 332 / 1,784 |

These turns have few short steps each, so the budget lets few of them be held. The others pass, and the whole wait falls on those few and on new sessions. A peer makes every turn wait a little. So its median is worse, at 3.1 against 2.2, 10.7 against 7.4 and 24 against 13, and its p99 is better.
Lifting the budget confirms this on draws 60923 and 60927, where `aware` then beats the peers and breaks the promise. It does not help on 60911, whose slowest turns are brief ones that wait for admission. With no admission control either, that draw has 145 / 276 / 2,054, and with no holds as well, 117 / 100 / 1,548.
