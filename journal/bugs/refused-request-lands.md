# The client reported a refusal, and the request then took effect

**Found by** a tester of the clients.

**How it showed.** A first try stalled in a proxy. The second was refused, with 429 for an `open` or 400 for a `send`, and the client raised that. The first then landed.

**Cause.** A refusal speaks for one copy at one moment, and the client passed it on as the outcome of the call.

**Fix.** The client counts the copies that leave, at the connector, so that aiohttp's own repeats count and a refused connection does not. While one is unanswered, a refusal of any change is raised as `Unavailable`, with the id to repeat it with. Refusals that no copy can get past later (an ended, deleted or different session) stay as they are.

**What is left.** A proxy that itself repeats a stalled request hides the first copy from the client. Only a durable record of each refusal at the host could stop that copy, at the price of a commit for every 429, just when the cluster is full. It was not built. `tests/known/test_clients.py` shows it.

**Cost.** A request that is wrong and also meets an outage needs one more call to learn that. **Tests:** the last four in `tests/client/test_copies.py`.
