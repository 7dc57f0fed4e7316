# Pydantic AI and LangChain lost a model's reasoning through Responses

**Who found it.** A tester of the gateway.

**How it showed.** A server that needs its thought signature back refused the second call of a tool loop. A streamed LangChain got no reasoning.

**Cause.** Pydantic AI returns `encrypted_content` only to OpenAI's own models, and drops an item that has no text. LangChain streams only summaries.

**Fix.** A reasoning item's id carries the seal too, and a seal's item has one empty text. Reasoning is also sent as its own summary.

**What lost.** The seal in a tool call's id would reach every client, but programs store and compare those ids. Keeping seals at the gateway would lose them at a restart.

**Cost.** Reasoning is twice as large on the wire. An id can be as long as a signature.

**Test.** `test_reasoning_and_signatures_go_back_as_they_came`, with six real clients.
