# A cell without its ledger passed on a revoked token's requests

**How it showed.** While a cell's ledger was down, its hosts did not learn that a token had been revoked. They passed its requests to the other cells, which served them: sessions, listings, gateway calls and operators' requests.

**Cause.** Only the host that received a request checked its token.

**Fix.** Each cell checks the token of every request that it serves. A request to another cell carries the token's digest and the rights that it was accepted with, and one function receives all such requests. The asker reports a rejection as `Unavailable`, since it cannot tell which cell is behind, and a new token must not get a final 401 from a cell that has yet to hear of it.

An operator's change reaches other cells as a setting, with no token. So its host first compares settings with them, for up to a second, and checks the token again. Otherwise a revoked operator could issue a new token in the moment that the ledger came back.

**Rejected, by argument.** A host that cannot reach its ledger could refuse to ask other cells. That is less code, but its valid clients would lose every cell's sessions, and the token would work again between the ledger's return and the next comparison.

**What stays.** A cell that has not heard of a revocation still accepts the token for what it serves by itself, as a host of a one-cell cluster does while it is cut off from the ledger.

**Cost.** About 80 bytes and a look-up for a request between cells, and one more comparison for an operator's change. A cluster of one cell sets a context variable for each request that has a token, and sends no more messages.

**Test.** `tests/cells/test_tokens.py`.
