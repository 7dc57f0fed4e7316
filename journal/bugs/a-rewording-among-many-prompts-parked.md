# A rewording parked a framework's session among many prompts

**Who found it.** A tester of the clients.

**How it showed.** A stored history had three system messages, and the app had ten prompts. Rewording the first message's prompt parked the session.

**Cause.** A replay tries which prompts those messages may have been. It tried the first 1,024 of all combinations, in an order that changed the last messages first, so it never came to the first.

**Fix.** It begins with today's reading of each message, then tries every change to one message, then to two, up to 4,096 readings.

**Cost.** A session that has really strayed is tried four times as often before it parks. A deploy that rewords three or more of one history's prompts, among many, can still park it.

**Test.** `test_a_rewording_is_found_among_many_prompts_and_instructions`.
