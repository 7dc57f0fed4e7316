# Brackets in a message's text made the order of its keys count

**Found by** a tester of the clients.

**How it showed.** A keyed retry got 422 when its keys were in another order, and its text held over 500,000 brackets.

**Cause.** A body with that many lists and objects is hashed as it is spelt, to save memory. Brackets inside strings were counted too.

**Fix.** They are left out. Order still counts in a body that truly has so many. A key that was stored for such a text before the upgrade no longer matches, and its retry gets 422.

**Test.** `test_brackets_in_a_text_do_not_make_the_order_of_keys_count`.
