# Another pool's model answered a call

**Found by** a tester who checked a record of clients' requests. The release of format 2 has it too.

**How it showed.** An operator drained a model server, changed its `pool` and `url`, kept its name and started it again. Each live chat whose last turn had been there went on being sent there, and the other model's replies were committed: 9 to 12 chats of 24, with `aware` and with `sticky`. A user's policy that kept a turn on its first server had the same effect.

**Cause.** A chat's home is only a name, and nothing compared the pool of an instance with the pool of a step. A `Run` did not even say which pool it was for.

**Fix.** A chat has no home on a server of another pool. If a policy chooses such a server, the host takes any that is up in the right pool. A host's or a peer's directory can be a moment old, so a `Run` also names its pool. A controller of another pool returns it, and declines it as an offer or a copy. Advice can still reach such a server, which changes no answer.

**Test.** `tests/host/test_pools.py`, and `test_a_peer_that_now_serves_another_pool_declines_an_offer` in `tests/control/test_moves.py`.

**Cost.** Each `Run` is longer by the name of its pool. Nothing that is stored changes.
