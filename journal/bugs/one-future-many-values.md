# The consumers of one future saw different values

**Found by** a tester of values.

**How it showed.** A tool returned a dict without the field that has a `default_factory`: the agent, each consumer and each replay saw another
id. Two tasks shared one list. `emit(ask(returns=T))` committed the model's own text, and with `NaN` in it no client could read that page of
events. An event 1,200 levels deep did the same, and `emit(chat)` sent the client the system prompt.

**Cause.** A future kept its producer's text, which was spliced into other calls and decoded anew by each.

**Fix.** A result is stored as what it decodes to. A future's JSON knows how to read itself (`holes.Outcome`), so a consumer encodes the
value and never the text, and each `await` gets a copy. A message, an agent's argument and a reply are committed before they are decoded,
so they are read twice and refused if the two differ. Depth has a fixed limit, since Python's depends on the caller's stack.

**Tests.** From `test_every_consumer_and_replay_sees_one_default` on, in `tests/workflow/test_doors.py`.

**Cost.** A result that can be changed is decoded up to three times for one `await`. `future.result()` is no longer one object.

**Left.** Two readings cannot show a default that changes slowly, such as `date.today`. The fix is to journal a message with its defaults
filled in, but a queued message is committed before its type is known.

**What the first fix got wrong.** A tester parked two ordinary agents with it. One gave an 80 KB future to 1,000 calls: each call decoded,
wrote and compared the whole value, all in the step that delivered it. Calls that take a future as a whole argument of one type now share
that work. The other read `future.result()[name]` in a loop, and each reading decoded everything. A task now gets one copy from `result()`.
My first try let `await` go around `result`, which would have hidden from a receive that its message was read. Tests:
`test_the_calls_that_take_a_future_share_the_work_of_checking_it` and `test_a_task_gets_one_copy_from_result`, in
`tests/workflow/test_ordinary_values.py`. A future inside a larger argument is still checked once for each call, since the validators
around it must see it, and each `await` still decodes.
