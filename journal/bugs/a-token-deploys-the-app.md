# A change of tokens deployed the app that was on disk

**Found by** a tester of the operator's tools.

**How it showed.** Under `stoker up`, the app was edited and a token was added. New sessions then ran the edited code.

**Cause.** Tenants are applied by restarting the nodes, and a node's copies of the app's code were in its own memory.

**Fix.** Under `up` and `dev` each node keeps those copies in `app.running/NODE` in the data folder, and its next process loads from them. The folder is emptied at each start of the command. A node that has crashed gets an empty one, as before, since the code on disk may be what mends it.

**Test.** `test_a_new_token_deploys_nothing`, for both commands, with a module that a tool imports late.

**Cost.** Up to two copies of the app's source on disk for each node. A policy's module is not kept. For data files, see `a-token-deploys-half-of-the-app.md`.

**Not built.** Applying tenants with no restart would be kinder, but the first token also changes what workers may read, and the second how they are forked. Stopping the cluster when the app has changed would turn every edit into an outage.
