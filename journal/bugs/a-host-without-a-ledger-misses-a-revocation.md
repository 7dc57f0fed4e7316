# A host without a ledger misses a revocation

**Who found it.** It was a known limit, which a review of the known issues listed.

**How it showed.** A host that could not reach its ledger served a revoked token gateway calls that are not stored, though the host that stored the revocation could reach it.

**Cause.** Hosts only told each other to read the ledger, and told no host whose heartbeat had lapsed.

**Fix.** The message now carries the tenant's entries, and goes to every enrolled host of every cell. A host lays them over its ledger's copy, by the same rule that merges cells' copies, until it reads them there. [The design](../tokens-at-use.md#what-no-design-can-close) shows what is left.

**Cost.** A change takes a second longer while an enrolled host is silent.

**Test.** The two tests named `test_a_revocation_reaches_...` in `tests/cells/test_tokens.py`. Earlier tests of a host that has missed a change now drop this message too, so that they still reach their trigger.
