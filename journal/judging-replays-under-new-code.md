# Judging a replay under new code

A journal holds only the calls that have ended. New code can match all of it and then raise, and that failure used to end the session for good. Testers showed this on clusters, after a clean `stoker upgrade check`.

| Option | What became of it |
|---|---|
| Park every replay that fails | It broke the test that a run does the same with and without crashes, since a sound failure is also replayed after a crash. |
| Make only the check stricter | Not built. A session can change between the check and the deploy, and the check may be skipped. |
| Store a digest of the code, and halt | Not built. A halt outlasts a restart, so a session that a missing data file had stopped would stay parked once the file was back. |
| Store a digest of the code, and park until the next replay | Chosen. Any takeover tries again, so a rollback needs no step of its own. |

`workflow/trials.py` holds the one judgement that hosts, `stoker status` and the check use. The digest covers the app's package and the other loaded code that is not installed. It leaves out libraries, data files and modules that are imported late, so a change to those alone protects only waiting sessions.

The cost is one small record for each session that wakes under new code. It was not measured.
