# A client's dict became a system message

**Found by** a code review, and shown by a tester of values.

**How it showed.** `ask("Summarise", await receive(dict))` sent the client's `{"role": "system", ...}` as a system message. A record of a
person whose role was "developer" became a developer message with no content.

**Cause.** Any dict with a known `role` was taken for a message.

**Fix.** Only a `stoker.Message` has a role of its own; `history()` and `reply.message` give those. A dict with no content is data. One with
content is refused, unless it is a user's message and nothing more. Showing it as data would have been safe too, but a program that passes
its history as dicts would then have got a wrong prompt with no error.

**Test.** `test_only_a_message_has_a_role_of_its_own` in `tests/workflow/test_doors.py`.

**Cost.** Programs that write system, assistant or tool messages as dicts must wrap them.

**What the first fix got wrong.** A tester followed its upgrade step, `list[stoker.Message]`, and live sessions failed, since only the reader
of rules 3 knew the class. The earlier reader now does too, which changes nothing that it could read before. `Reply.message` was still
annotated as a dict, so a reply that crossed a call lost its `Message`. Tests: `test_a_session_of_any_rules_reads_messages` and
`test_a_reply_keeps_its_message`, in `tests/workflow/test_ordinary_values.py`.

**What the documents got wrong.** A tester of clients was refused a user's dict that had an `id`, which the changelog seemed to allow, and
the manual still said that any dict with a `role` is a message. The refusal is meant: such a dict may be a record whose other keys the model
should see, and a server would drop them without a word. The changelog's step and the manual now say what the code does.
