# Private prompts reached an engine that had been rolled back

**Found by** a tester of model servers.

**How it showed.** An engine restarted behind a proxy that said 503 or 504 meanwhile. Rolled back, it got a private tenant's prompts and ignored their salt. Upgraded, it was still denied them.

**Cause.** The version was read again only after a failure that Stoker took for a death.

**Fix.** A version is not a lasting fact. A private request now waits for a reading that began after it arrived. Requests that wait together share a reading. Apart from that, any failure of a page that has passed has all the server's pages read again, once it passes.

**Test.** `test_a_change_of_release_that_no_probe_sees_is_noticed`, `test_a_server_is_described_anew_after_any_outage` and `test_a_private_prompt_waits_for_a_server_that_its_proxy_has_lost`.

**Cost.** One or two more round trips for each private call. It was not measured.

**Wrong guess.** Reading again after any failed probe was the obvious fix, and is not enough. A proxy can switch servers with no failure at all, and a server that keeps answering is never probed. The time between a reading and its request remains, and no client can close it.
