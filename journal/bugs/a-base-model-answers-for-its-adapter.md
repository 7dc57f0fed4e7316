# A base model answers for its adapter

**Who found it.** A tester of model servers.

**How it showed.** The first replies of an SGLang that had just loaded were the base model's.

**Cause.** The request went before the list was read, with the bare name.

**Fix.** The name that was sent is checked against the list.

**Cost.** None.

**Test.** `test_a_reply_to_an_adapters_bare_name_is_not_committed`.
