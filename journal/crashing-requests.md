# A request that crashes every model server

## The problem

A broken connection is the server's fault, so its retry is free. A request that crashes each server it reaches therefore went
round the fleet for ever. But to a controller such a crash looks just like a kill, and a kill must never fail a step.

## Options

These were reasoned, and only the last was built.

| option | why not |
|---|---|
| fail after N broken attempts | a long step meets many kills. On a small fleet the neighbours follow the culprit from server to server, and get the same count |
| blame the newest request in flight | a busy server starts seven a second, and a crash takes about as long to show |
| run a suspect alone, as a sandbox does | it means draining a server of replies that can take minutes |
| the host pauses before each retry | it cannot tell whether the server would have stayed up, so a server that is killed every 10 s convicts a step of 20 s |
| **a trial with a control** (`control/blame.py`) | chosen |

After three crashes, the controller holds the request while the server runs without it, for a random 8 to 16 times the longest
that any server has lasted with it. Then it probes, and sends the request, with no other suspect beside it. A fault that knows
nothing of the request falls in the wait at least eight times as often as in the run, and there it clears the strikes. Three
strikes in a row fail the call. The host only carries three numbers from one attempt to the next.

This is evidence, not proof. A killer that watches for the request and then strikes cannot be told from a crash.

## Traps

- **Warming.** A large prompt is sent in slices before its step starts, so it would crash servers while it was only queued. A step
  that has been sent more than three times is not warmed, and a chat whose request broke a connection is forgotten.
- **Two culprits on one server** each crash it during the other's wait, and would clear each other for ever. A crash under a
  suspect clears nobody.
- **An unlucky long step** would wait eight times its own length. The wait starts at 4 s and grows only with further crashes.

`tests/control/test_blame.py` (simulated): a culprit fails after at most 6 crashes on 1, 2 and 8 servers, or 9 if it is warmed in
slices, and its neighbours finish. Steps of up to 60 s all finish through 300 s of kills, as often as two a second.

The price: while kills keep coming faster than the wait, a suspect is not sent at all.

## The trials as built

After three servers have gone down with a request, each further attempt is a trial. The server must first stay up without
the request, for a random 8 to 16 times the longest that any server has lasted with it.
If it goes down with the request in three trials running, the call fails with `CrashesEngine`. Trials run side by side, but after the first of those three a request has its server's trials to itself. A server that goes down
during the wait resets that count, so kills and cuts that have nothing to do with the request are very unlikely to fail it.

- The first wait is at most 8 s, and that limit grows fourfold with each crash. A request that takes over half a second to
  crash a server, or is long enough to be warmed in slices, so causes a few more than six crashes.
- A crash that also ends the controller's node, or the session's host, is counted from the second one on. A restart of that node looks the same.
- The count is stored in the ledger. A crash that ends the host before that commit is missed.
