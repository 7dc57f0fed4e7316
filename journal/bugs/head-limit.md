# Ordinary requests got 431 at a restart, and oversize headers got 200

**Found by** a tester of the clients.

**How it showed.** While a host shut down, 50 KB messages were answered 431, which a client does not retry. And headers of up to 48 KB passed a limit of 32 KiB.

**Cause.** The size of a head was inferred as "bytes that produced no request". A closing handler ignores what arrives, so a body counted as a head. And the read that completed a head was never counted.

**Fix.** Nothing is counted once the handler is closing. A read is never larger than what the head may still have, so a head that completes is within the limit. Measuring the parsed head would be too late: by then aiohttp has queued the request.

**Cost.** None. **Tests:** `tests/api/test_connections.py`.
