# One passing error added a needless repair to a needed one

**Found by** a tester of model servers.

**How it showed.** A chat needed a tool's name mended. The mended copy met one 500 about an "empty response", so `(no reply)` was written into it too, and the answer to that was committed.

**Cause.** Only the first repair was checked, by sending the original again, and any refusal with the same status passed for the same refusal.

**Fix.** `Repairs` keeps every form of the chat. An answer counts only if each earlier form is then refused for a reason that leads to the same next form. If one is answered, that answer takes over.

**Test.** `test_a_passing_fault_adds_nothing_to_a_repair_that_is_needed`, with the fault at each request in turn.

**Cost.** One more refused request for each repair after the first.

**Wrong guess.** Sending each earlier form again is not enough. If the needless repair comes first, every earlier form is refused, for the other reason. So the reasons must be compared.
