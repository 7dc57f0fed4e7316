# A streamed text became two messages

**Who found it.** A tester of the gateway.

**How it showed.** An agent's final output was only the end of the reply.

**Cause.** Reasoning or a tool call between two pieces of text closed the text's block.

**Fix.** Once a text has begun, whatever interrupts it waits for the whole reply.

**Cost.** A tool call that follows text is not streamed live.

**Test.** `test_text_stays_one_message_whatever_interrupts_it` in tests/gateway/test_exactness.py.
