# A late copy of a resume failed a session, and a confirmed one could be lost

**Who found it.** Testers of the client and of the core, by reading.

**How it showed.** A resume accepts a failure that a deploy has caused. So the late copy of an earlier resume ended a session that had parked since. A resume could also be confirmed and do nothing: if its host died during a long replay, or if the parked session had left memory and was still being replayed.

**Cause.** A resume had no id, and only the host's memory knew that it had accepted an outcome.

**Fix.** The client gives each resume a request id, and a session keeps the digests of its last 1,000. The id is stored even if the session is not parked, since that copy is the dangerous one. A host names any cancel or resume that comes without an id, as it may route one twice. The acceptance is stored before the reply, as the record that passes a session to new code. A resume waits for a replay that may park the session again.

Plain HTTP must send the header for its own retries. Nothing else tells them from new requests.

**Cost.** One small record for each resume. Resuming an idle session now replays it.

**Test.** `tests/host/test_repeated_resumes.py`.
