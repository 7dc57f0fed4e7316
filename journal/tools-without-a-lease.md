# Stateless tools on a sandbox that has no lease

A sandbox that could not renew its lease left its node's report. If all were cut off from a ledger, even sessions with no objects waited for the link. A simulated test showed it.

| option | verdict |
|---|---|
| Report it as up, with a flag that keeps methods away | Not built. Revocation, the failure detector, moves between peers and every policy's placement would each need the flag, and missing one would strand a session on a holder that cannot serve it |
| **Count it as lost, as before, and use it when no sandbox is left** | Chosen. Nothing about bindings changes, and the policy knows nothing of it |

The price is that one sandbox with a lease gets all the calls while the others stand idle, and that placement among the last resorts is random.

Two details matter. Hosts send again the steps of a lost instance at every round, so a stateless step on a last resort is exempt. And methods that were queued when the lease lapsed would take every slot and wait there, so the controller passes them over. `tests/host/test_cut_off.py` fails without the second.
