# A `stop_reason` was looked for anywhere in the options

**Found by** a tester of the model adapters.

**How it showed.** A reply with the `stop_reason` "max_tokens" or "cancelled" passed for whole if the options held that word. One that ended at the call's own stop string "\nError:" failed.

**Cause.** The options' JSON was searched as bytes.

**Fix.** The `stop` option is decoded and compared.

**Test.** `test_only_the_calls_stop_option_holds_its_stop_strings`.

**Cost.** None.
