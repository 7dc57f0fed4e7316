# A batch that shared a system prompt ended every node, and leaked memory

**Who found it.** A tester of overload.

**How it showed.** A thousand short texts under one long system prompt ended both global controllers and then every host with `math domain error`. A model server's node also kept 1 KB for every such chat for good.

**Cause.** The picture of the cache fixed a shared message's size at its first estimate. If the engine counted fewer tokens, each chat's own part was negative. So was the cache's fill, whose square root the planner takes, and a cache that only ever empties evicts nothing.

**Fix.** All holders of a message now share one size, which is lowered when it leaves too little for the rest of a prompt. Clamping each chat at zero would have stopped the crash but not the leak. At most 2,048 ended chats are remembered. [A planner's error is contained](../containing-errors.md) as well.

**Cost.** A cache that holds more ended chats than that is taken for a little emptier than it is.

**Test.** `tests/policy/test_shadow.py`.
