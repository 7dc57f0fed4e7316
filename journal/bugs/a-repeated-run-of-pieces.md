# Two repeated pieces were committed though the count showed them

**Found by** a tester of the model adapters.

**How it showed.** A proxy repeated a network chunk with two events, and "Pay 10 euros." was committed as "Pay 1010 euros."

**Cause.** Pieces were compared with the count of tokens only if two neighbours were equal.

**Fix.** They are compared if any two are equal.

**Test.** `test_a_repeated_run_of_different_pieces_shows_in_the_total`.

**Cost.** One hash is kept for each piece of a stream. A proxy that splits tokens into smaller pieces is more often asked again unstreamed.
