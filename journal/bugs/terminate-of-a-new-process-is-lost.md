# `terminate()` just after `start()` was lost

**Found by** a tester who used `multiprocessing` in tools.

**Cause.** A fork inherits the worker's SIGTERM handler, which does nothing, until a hook resets it. That hook also reset a handler that the tool had set.

**Fix.** `worker/sigterm.py` blocks the signal across the fork, and resets only the worker's own handler.

**Test.** `terminating_at_once` and `a_fork_keeps_the_handler` in `sandbox/ordinary_app.py`. **Cost.** Two system calls for each fork.
