# A request with no generation reached a later session of its id

**Found by** a tester of sessions. Further forms came from reading the code.

**How it showed.** A proxy held a plain `PUT` or `DELETE`, and delivered it after the id had been deleted and used again. The job ran twice, or the next session got the message, or was deleted.

**Cause.** A host asked for the generation only once the owner had said that the id was used before. So one request that was routed twice could delete two sessions, or open two. So could one that was repeated because its reply had found no room. And the owner forgot ids after 1,024 deletions, after which even a try whose sender had hung up went through.

**Fix.** A change that names no generation always gets one first, and keeps it for every routing and repeat. My first version missed the repeat for room, which is above the front desk. Its sender must still be connected after that. The gateway names the generation in all that it sends to a session.

**What cannot be closed.** A proxy that delivers a try late and keeps its connection open. The host then sees the same bytes, in the same state, as from a user who runs the same `curl` line again on purpose, and the two need opposite answers.

- I tried refusing every plain change on an id that was used before. It stops the late open, but a plain `DELETE` followed by a plain `PUT` then fails too, though the manual says that the id is free again. So would any script that reuses an id after it has expired. I did not keep it.
- A redirect to the same URL with `?generation=` would prove that the sender is there. But `curl` without `-L` does not follow it, so for those users it is the same refusal. I did not build it.
- Remembering the deleted session's message ids fails on the same pair of cases, and does nothing for `DELETE`.

**Cost.** One more commit for each plain open, send, cancel, close, resume or delete, and for each gateway session that is opened. Requests that name a generation cost nothing more.

**Tests:** `test_one_plain_request_*` and `test_a_try_that_was_given_up_*` in `tests/host/test_generations.py`, and `test_a_change_that_is_repeated_*` in `tests/api/test_stream_generations.py`. The open form is in `tests/known/test_sessions.py`.
