# `model=` was overridden, and a refusal was an empty answer

**Found by** a tester of clients.

**How it showed.** `ask(..., model="lora")` was answered by the pool's own model. A reply whose content was a `refusal` part came back from `ask` as "".

**Cause.** The adapter's own `model` follows the options. `ask` looked only at the message's `refusal` field.

**Fix.** Under rules 3 the first is refused and the second is a `BadReply`. The option is refused at the call and not in `app.model`, or an
app with a live session of rules 2 could neither load as it is nor replay once changed.

**Tests.** The last two of `tests/workflow/test_doors.py`.

**Cost.** None.
