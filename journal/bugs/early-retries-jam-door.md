# Clients that retried a 429 early filled the door's line

**Found by** a tester of the record of requests.

**How it showed.** Ten clients repeated their `open` every 50 ms. A patient client was told that hundreds were ahead, and waited 40 s beside an idle fleet.

**Cause.** The policy keeps no sessions, and counts each refusal as one more in line.

**Fix.** The host remembers when it told each session to come back. An earlier try is refused with the time that is left, and the policy does not hear of it.

**What is left.** Tries under ever new ids still count as new clients.

**Cost.** A session cannot get in before the time that it was given, even if room comes sooner. A host keeps up to 100,000 such times.

**Test:** `tests/host/test_early_retries.py`.
