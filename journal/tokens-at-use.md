# Checking a token where it is used

Testers showed revoked tokens working through open streams, slow uploads, a stalled host, a returning cell and a cell that was cut off. Each host had checked a token once, against its own copy of the tenants. The options below were compared by reasoning, and only the chosen ones were built. Their latency has not been measured.

## Within a cell

| Option | Verdict |
|---|---|
| Check the host's copy at each read and write | It closes streams and uploads, but not a stalled host |
| Make a revocation wait for every host, or for a lease to run out | Requests cost nothing more, but safety then rests on clocks, and one slow host delays every change |
| Guard each commit by the settings' stamp | A commit holds many tenants' records, and one change would fail them all |
| **Read the ledger before a change, and after a read** | Chosen. It needs no clock. All requests that arrive during one read share the next, so a host has one such read out at most |

A change is not checked again after its commit, since a 401 would then hide what was done. Gateway calls that are not stored skip the read, because they must work with no ledger.

Pushed live text has since been put [under a lease](cheap-tokens.md#the-lease).

## Between cells

A cell cannot tell a dead neighbour from a cut, and is promised to go on in the first case. So it must serve the tokens that it knows during a cut, and a revocation that missed a cell answers 503.

What such a token changes must not outlast the cut. Refusing changes while a cell is silent would forbid revocations when they may be needed most. Storing each setting's author and previous value fails once a token renews itself twice. So each change that is made while a cell is silent leaves a note of what it relied on, replaced and wrote. Every node works out from the notes which changes stand (`ledger/tentative.py`).

## What no design can close

Take a host that reaches no ledger and no other host. In one history the rest have died, and it has been promised to go on serving gateway calls that are not stored. In another it is cut off, and a token has been revoked. It receives the same messages in both, so it acts alike. The same holds for a whole cell and its sessions.

A revocation that missed a cell therefore answers 503. One that missed only a host answers 200, since such a host can read and store nothing. Answering 503 there too would fail every revocation for as long as one dead host stays enrolled.
