# The client hung after a fork or a close, and failed in a second event loop

**Found by** a tester of the client.

**How it showed.** A forked child hung in any call, and in `sys.exit`. `close()` left other threads' calls hanging, or gave them `RuntimeError` or `CancelledError`. An `AsyncClient` raised "Event loop is closed" in a second `asyncio.run`.

**Cause.** The client assumed that its event loop was running, and never checked.

**Fix.** A `Client` hands a call to its loop under the lock that `close` takes, so each call is either refused or cancelled, with an error of Stoker's. The loop starts at the first call in each process. An `AsyncClient` starts afresh when its loop has been closed, and refuses a second loop while the first is open.

A child must not close or even collect what it inherits. The epoll instance is shared, so closing a transport in the child takes the socket out of the parent's selector too. A list of references is not enough, because modules are cleared at exit. The objects get one reference that is never dropped.

**Cost.** A child keeps its parent's idle sockets open. **Tests:** `tests/client/test_lifetime.py`.

**The first fix was incomplete,** as a tester of the client found. It closed the old loop's connections one host at a time, and awaited each. Calls that were gathered in the new loop ran meanwhile, and used the next host's dead connections. Every link now lets go of its connections before the first await. Test: `test_many_calls_may_be_the_first_in_a_new_loop`.
