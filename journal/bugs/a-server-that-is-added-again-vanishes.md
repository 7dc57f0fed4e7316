# A server that is added again vanishes

**Who found it.** A developer, whose script removed a server and added it again at once.

**How it showed.** The command succeeded, and the server never came up.

**Cause.** By reading, the host that ends a removal deleted the entry by an old copy of the settings.

**Fix.** That deletion is guarded by the settings that it read.

**Cost.** One write for each removed server.

**Test.** `test_the_end_of_a_removal_does_not_erase_the_server_once_it_is_added_again`.
