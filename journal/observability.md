# Seeing why a session is slow, at no cost to the others

## The problem

Operators need a turn's futures and the fleet's state at 40,000 sessions, for under 5% of a runtime that
has about 1 ms of CPU a step.

## Decisions

**Nothing is computed until somebody asks.** A step leaves one small span and a few counter increments.
Metrics are read at the scrape, the overview is gathered on demand and shared for a second, and a turn's
account is worked out when it is viewed. The one exception is a histogram entry for each turn.

**One account, in Python.** The critical path and the sentence on why are made on the host, and the page,
`stoker show`, the API and traces all show that one result. Doing it in the browser would have cost the host
less, and meant writing it twice. A turn of 10,000 futures takes about 150 ms, so it runs on a thread, and the
page asks less often for what is slow to answer.

**Traces are made from the finished timeline,** not by spans opened around each step. Replay then cannot
repeat a span, and the hot path does not know that tracing exists. A span costs the SDK about 170 us,
nearly as much as a step costs the host, so only a sample of turns is traced. Made in one go, a turn of 280 spans held the
loop for 25 ms; yielding between spans brought the median pause to 6 ms. A turn that never ends has no trace; the page shows it.

**The page is plain modules.** A strict content security policy with trusted types makes markup from strings
an error, which is stronger than remembering to escape. Each colour of the timeline is one SVG path, so
10,000 futures are under 100 elements. Updates patch the tree in place, to keep focus, scroll and selection.

## What it costs

`python benchmarks/observability.py`, on an 8-core AMD EPYC VM: 40,000 idle sessions, and 3,000 steps a second of
a tool that only sleeps. "Watched" is one open page and a scrape of every node every 5 s. The figure is the
hosts' CPU time a step. That is a harsh base, since it leaves out the controllers and the ledger, whose costs do not change.

| Round | Plain | Watched | Traced | Both |
|---|---|---|---|---|
| 1 | 205 us | +2.0% | +3.9% | +2.9% |
| 2 | 204 us | -1.5% | +2.0% | +2.9% |
| 3 | 183 us | +2.7% | +5.5% | +5.5% |
| 4, spans made in slices | 207 us | +3.3% | -1.5% | +6.2% |

The noise is about 3%. On average watching costs 1.6%, and with traces 4.4%, but two rounds of four passed 5%. These
rounds traced 5% of turns, so the default was then lowered to 2%. By the cost of a span that makes traces about 1.7%,
which was not measured again. Also not measured: what is
always on (a step's span and counters), since there is no build without it; and the effect on `peak` itself.
The first design of this benchmark measured watched after unwatched, and found watching 7% *cheaper*: idle sessions were
still leaving memory. The windows now alternate.

On a real cluster of 40,000 sessions (about 90 at work) and 650 instances, on a busy machine, the overview first
appeared in 1.1 s, half of it the wait for a second sample. A refresh was 130 KB, and took 60 to 90 ms to fetch and
39 ms of the browser's main thread.

## Wrong guesses

- **The first timeline under load blamed the network.** Its parts summed to 78 s in a turn of 73 s. A call's
  ready time is on the agent's clock, which stops when the outcome before it is *proposed*, so each commit was
  counted once as commit and again as the next step's wait. Made-up spans in unit tests had not shown it.
- **Cancelled steps were shown as waiting.** No instance reports on a step that it aborts, so their time is now
  "under way", like that of unfinished ones.
- **A paused host gave "No warnings"**, because its shards had been taken over and it had left the figures.
  The overview now compares the hosts that answer with the configuration.
- **So did a mistyped model URL**: an instance that never came up was in nobody's figures. The same cure.
- **The slowest sessions were those at work**, so a newcomer whose one session had ended saw an empty list.
  Listing all sessions instead lets old, finished turns hold the top for a day. It is now those at work first.

"Slowest" is by the turn's age. Age over floor would be better, but the runtime knows no floor until the turn ends.

## On 0.2.0

`python benchmarks/observability.py` at 98a9629, on an 8-core VM, with traces at the default of 2% of turns. Hosts' CPU time a
step, as the median and range of three rounds:

| | Unwatched, us | With a page and scrapes, us |
|---|---|---|
| No traces | 206 (202 to 208) | 207 (203 to 218), +0.1% |
| Traces | 216 (210 to 216), +4.5% | 211 (205 to 216), +2.1% |

Rounds differ by as much as these effects do: in one, watching cost 7.9%. An earlier run sent no traces, since the `otel` extra was
missing. In its six pairs, watching cost 0 to 4.8%.
