# A hand-written message was sent with another conversation's reasoning

**Who found it.** A tester of the frameworks' fixes, by reading them.

**How it showed.** A model answered "Approved." in one conversation. The agent wrote the same word into another's history, and it went out with the first one's reasoning. A conversation of identical replies also took cubic time.

**Cause.** A reply's neighbour was used only to break ties, so a single match by text was enough. Each message was compared with every reply of the same text.

**Fix.** Replies are indexed by their neighbour and place, and the most exact match is tried first. A message with neither tool calls nor reasoning must follow the message that the reply followed. Requiring the whole history would lose signatures in trimmed ones, so a copy of both the question and its answer still counts as that reply.

**Cost.** A plain reply whose question was edited or trimmed away goes back as the framework wrote it.

**Test.** `test_a_hand_written_message_gets_no_other_conversation_s_reasoning` and `test_a_reply_is_not_compared_with_every_other_of_the_same_text`.
