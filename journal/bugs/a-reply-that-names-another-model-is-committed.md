# A reply that names another model is committed

**Who found it.** A tester of model servers.

**How it showed.** Behind a balancer the list was right, but the reply said that another model had made it.

**Cause.** Only the list was checked.

**Fix.** Where the list is SGLang's or llama.cpp's own, a reply must name the model asked for, a listed one, or none. Comparing names everywhere lost, since hosted APIs and proxies answer an alias with another name.

**Cost.** None measured. An engine that repeats the request's name still cannot be found out behind such a balancer.

**Test.** `test_a_reply_that_names_another_model_is_not_committed`.
