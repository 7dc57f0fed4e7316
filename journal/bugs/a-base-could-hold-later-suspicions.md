# A packed history could hold suspicions from later records

**Who found it.** A tester of the core, by reading. It was not seen on a cluster.

**How it showed.** In a test, a history that was packed in slices came back with the `suspects` of records that were applied meanwhile.

**Cause.** Each agent's suspects are a dict of their own, and only the outer one was copied.

**Fix.** They are copied as loans and decisions are. Applying the later records again would have given the same history, so we know of no harm to a session.

**Cost.** One small copy for each packing of a long history.

**Test.** `test_a_packed_history_has_the_suspects_that_it_had_when_packing_began`.
