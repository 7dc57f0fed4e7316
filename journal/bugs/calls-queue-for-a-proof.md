# Calls timed out in line for Stoker's own request, or waited beside an idle server

**Found by** a tester of the clients, with mock servers. Both were regressions.

**How it showed.** A proxy before an older vLLM dropped `allowed_token_ids`, and 9 of 24 quick calls with tools timed out. In another case a call's second request got `Retry-After: 600`, and the call waited 21 s although another server was free.

**Cause.** The adapter did not remember that the server could not say which tokens end a reply. So each reply asked again, one at a time, with its call's timer running. And a call stayed with its server for any wait, so as to keep what it had been answered.

**Fix.** A server that does not say is not asked for a minute, and that request takes none of a call's `timeout`. A call's first attempt leaves for another server if the wait is over 2 s. Later attempts stay, or a pool whose servers each allow one request at a time would never finish a call that needs two.

**Tests.** The last two in `tests/engines/test_endings.py`.

**Cost.** For that minute, replies with a new last token are asked for twice. A call that leaves pays for its first request again.
