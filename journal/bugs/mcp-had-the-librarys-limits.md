# A remote MCP call had the library's limits

**How it showed.** A silent call failed after 302 s of its 600, and a streamed result of over 1 MiB failed.

**Cause.** `mcp.Client(url)` makes an HTTP client with a read timeout of 300 s, and bounds an event at 1 MiB.

**Fix.** Stoker makes the transport, with neither limit, for a URL and for an `mcp.Client` that was given one. The call's `timeout` and the sandbox's check of a value's size are then the only limits, as for a local server. Bounding an event at 16 MiB would be wrong, since escapes, images and repeated data make an event larger than its result. A transport that the user builds cannot be looked into, and the manual says that it keeps its own limits.

**Test.** `test_the_library_s_limits_of_size_and_time_do_not_apply` passes 15 MB, and reads the timeout of each request. A call of 320 s was also run once on real processes.
