# A future inside a larger argument parked a wide fan-out

**Found by** a tester of values. It was a regression of the check on values beside a future.

**How it showed.** Hundreds of calls such as `rank((docs, query))` on one large future parked their agent for blocking its host.

**Cause.** All the calls that wait for a future are filled in one step. Each decoded the future, wrote its whole argument, read that back
and compared it. Only a future that was a whole argument shared this work.

**Fix.** `encoding/splicing.py` splits an argument into its futures and the parts beside them, each with its annotation. A future is checked
once for each annotation, and its JSON and notes are spliced in. This holds only for containers that are read with no rule or code of their
own. Any other argument is checked whole, as before. Prompts share their writing in the same way.

I decided against trusting one check for all calls of the same shape: a `__post_init__` that multiplies by 100 passes for 0 and changes 5.

**Tests.** `tests/workflow/test_fan_out.py`.

**Cost.** A future keeps its checked JSON for as long as it lives.

**Left.** A record with validators around the future is still checked for each call: see `open-values.md`.
