# The first MCP call after a pause failed, though it never ran

**How it showed.** A server had expired the session while the user was away. The next call raised `McpServerLost`, and the one after it worked.

**Fix.** A call is made once more, on a new connection, when it is known not to have run:

- The server answered 404 to a request with a session's id, as the protocol has it do.
- It answered 400, 401 or 410, and then refused `tools/list` with the same status. Many servers say 400 for a session that they do not know. The second request tells that from a 400 for bad arguments.
- The connection had closed before the call, as when a local server has exited.

**What had to go.** A client that checks results against their schema sends `tools/list` after the tool has run. A 404 for that looks like a 404 for the call, and the tool would have run twice. So the check is now off for users' clients too.

The library raises one error both for a request that it never sent and for one that was cut short, so `_has_closed` reads a private flag. If that flag goes, the call fails as before, and its test says so.

**Test.** `test_a_call_on_an_expired_session_runs_once_on_a_new_one`, and the two after it.
