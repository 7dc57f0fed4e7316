# A DNS entry has no servers and no warning

**Who found it.** A tester of model servers.

**How it showed.** A mistyped name, or a lost host and node during an outage, left calls waiting.

**Cause.** An empty answer gave no warning, and a deleted placement was the only record of an address.

**Fix.** The host warns, and takes the addresses from the placements first.

**Cost.** None.

**Test.** `test_addresses_outlive_their_node_and_the_hosts_while_dns_is_silent`.
