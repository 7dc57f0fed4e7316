# A 429 on Stoker's own probe sent calls to the wrong path

**Found by** a tester of the model adapters.

**How it showed.** An API at `/v1beta/openai` had no list of models, and a limit on requests. Calls went to `/v1beta/openai/v1`, and failed with 404.

**Cause.** Each probe chose the path anew, and preferred one that was busy. The second of two quick requests always was.

**Fix.** Probes only put the paths in order. A call that gets 404, 401 or 403 at one tries the other, and the first reply settles it.

**Test.** `test_a_reply_settles_where_an_api_with_no_list_of_models_is`.

**Cost.** One refused request for each call until the first reply.
