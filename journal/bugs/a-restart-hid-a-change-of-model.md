# A node's restart hid a server's change of model

**Who found it.** A tester of model servers.

**How it showed.** A llama.cpp with no `model` set was started on another file while its node restarted, and that model's replies were committed.

**Cause.** Its first list of models was kept only in the controller's memory.

**Fix.** A first list of one model that is not the pool's goes into the cluster's settings, under a digest of the server's name, URL, pool and `model`. A node reads those before it enrols.

**What lost.** Storing longer lists. A hosted API's list changes, and if its check then failed, no setting could mend that.

**Cost.** To change such a server's model on purpose, set `model` to the name that it lists. The warning says so.

**Test.** `test_a_server_is_held_to_its_first_model_through_a_restart`.

At first all the addresses of a name in DNS shared one list. A tester showed that a replica with the same weights at another path then never served.
The list also outlived a server's removal. Adding or removing a server now deletes its lists.
