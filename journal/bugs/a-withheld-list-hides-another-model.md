# A server that withheld its list could change its model unseen

**Found by** the developer who let the last list stand after a 403 or 429.

**How it showed.** A server that repeats each request's `model` refused its list, and its replies were committed whatever model made them.

**Cause.** A reply's name was trusted though it only repeated the request's.

**Fix.** Such a server is asked for a made-up model. If it refuses, or still gives the true name, its names mean something. Otherwise the reply waits for the list, and the status says that it cannot be read. Holding back every such reply would have stopped hosted APIs that only limit that page.

**Cost.** A request for one token beside such replies. A server that takes any name and withholds its list is as slow as the list's limit. A reply waits 70 s for a list that says 429.

**Tests.** `test_a_server_that_takes_any_name_may_not_withhold_its_list`, and the one after it.
