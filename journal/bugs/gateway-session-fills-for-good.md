# A gateway session filled up and withheld its stored replies

**Who found it.** A tester of the gateway.

**How it showed.** After 127 MiB of replies, even a retry got 413.

**Cause.** Replies did not count towards shedding the journal, which holds a second copy. Forgotten keys' events stayed, and a retry had to be stored before it was answered.

**Fix.** Replies count. An answer tells the host which events no key names, and the host drops them. It also holds its key, so a host finds it by reading when the session refuses the retry.

**Cost.** About 90 bytes for each answer. The first refused request reads its whole session. Replies stored by earlier releases hold no key, so they still need room.

**Test.** `test_a_full_session_still_gives_its_stored_replies` in tests/gateway/test_keys.py.
