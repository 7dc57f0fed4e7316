# A step records what it decides

## The problem

An agent should depend only on its journal, but two things in Stoker did not. Validators read the real clock, so a replay could refuse a value that the first run had accepted. And only reference counts can tell that an async generator has been dropped. Testers showed a customer charged twice by each.

## The options

| Option | Why it lost |
|---|---|
| Park whenever a replay refuses a value | A sound refusal, such as a model's bad JSON, is replayed too. A session whose date has passed could never go on. |
| Record only refusals and closings | A step with no record may have decided nothing, or may never have run. After a crash, an invalid message would pass unchecked, or a generator would stay open. |
| Make each decision a call with an entry | The agent would wait for a commit, and a stopped graph would start calls meanwhile. |
| Run validators on the agent's clock | Pydantic reads the time in compiled code, and a validator can read other things too. |

These were judged by reasoning, and none was built.

## The choice

A step that consults a validator or a reference count reports a decision, even an empty one. The host proposes it as a `Decided` record before it acts on the step's calls. A session's records commit in order, so no outcome of those calls is stored without it, and nothing waits for it. Every step up to the last record follows the record, and any later step decides afresh. An empty decision is replaced by the next, so it costs a history nothing.

A replay's new decisions are stored only once it has reached the end of its journal. Otherwise a bad deploy could leave decisions that its rollback had to follow.

An accepted value is rebuilt by running its validators and passing over those that raise. A validator may also convert, so the decision holds a digest of what it made, and the session parks if a replay makes anything else. A digest of its JSON alone [was not enough](bugs/a-replay-uses-a-half-validated-value.md), and a small value that was changed [is recorded too](bugs/a-stamped-message-parks-its-session.md).

## What it leaves

A `PlainValidator` that now raises cannot be passed over, so its session parks. Releases up to 0.5.0 recorded nothing, so the first replay of one of their sessions judges its messages again. It parks if Pydantic says that a time has passed, but it cannot recognise an app's own check of the clock.
