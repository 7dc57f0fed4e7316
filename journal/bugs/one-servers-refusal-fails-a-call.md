# One server's refusal fails a call

**Who found it.** A tester of model servers.

**How it showed.** Half of the calls failed beside an idle server that took them.

**Cause.** Only a known shorter context ruled a server out.

**Fix.** A missing setting or an unknown length does too. Adapters take their base model's length, and SGLang's memory limits its own.

**Cost.** A long prompt is tried on up to three servers that list no length.

**Test.** `test_one_servers_refusal_sends_a_call_to_another_even_if_that_is_busy`.
