# `as_completed` of finished calls and coroutines replayed in another order

**Found by** a tester of values.

**How it showed.** About one in five such sessions parked after a host's restart.

**Cause.** asyncio puts the futures in a set, in the order of another set that holds the coroutines, which hash by address. The futures'
own hashes are fixed, but where two share a slot the order of insertion decides. That orders the callbacks of those that are done.

**Fix.** From rules 3, when `as_completed` has coroutines, the loop puts those callbacks in the order given before it runs them.

Replacing `asyncio.as_completed` would have been plainer, but a module that imported the name before Stoker would keep the original.

**Test.** `test_as_completed_gives_finished_calls_in_the_order_given` in `tests/workflow/test_loop_leaks.py`.

**Cost.** One sort for each such call.
