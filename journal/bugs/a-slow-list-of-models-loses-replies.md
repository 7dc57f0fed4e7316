# A slow or refused list of models loses replies

**Who found it.** A tester of model servers.

**How it showed.** With a list that queued behind chats, 8 calls took up to 29 requests. With a list that said 429 or 403, hardly any call ended.

**Cause.** A one-model server's reply was thrown away unless its list was read within 10 s.

**Fix.** A slow list is waited for as a reply is. That alone still took 16 requests, since a probe timed out and the server was taken for paused. So a reply that is held back now excuses a slow probe. If an unknown server says 403 or 429, its last list stands while its replies name no new model. Other failures of the list, and all of SGLang's and llama.cpp's, still hold the reply back.

**Cost.** An unknown server that refuses its list and repeats any name could change its model unseen, as could one that never had a list.

**Test.** `test_a_reply_outwaits_a_list_that_queues_behind_chats` and `test_a_server_that_withholds_its_list_serves_while_its_replies_keep_their_name`.
