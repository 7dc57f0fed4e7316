# Held receives lost the messages that they had got

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** After `gather(name, city, lookup)` failed in `lookup`, `await city` gave the name.

**Cause.** Once a receive had been awaited, a variable that led to it no longer kept its message. Both messages went back, and the first to be awaited took the head of the queue.

**Fix.** A variable keeps the message, unless the receive was given up on before the message came, or has been cancelled since. My first try left out the first exception, and lost a message to the `wait_for` that a failed `gather` leaves behind. An earlier tester's script caught that.

**Test.** `test_held_receives_keep_their_messages_when_their_reader_fails` in `tests/workflow/test_like_rules_2.py`.

**Cost.** An agent that holds such a receive and never reads it must cancel or drop it, as the manual says.
