# Enums, root models and aliases passed the check of a union's members

**Found by** testers of `an-event-is-read-as-another-member.md`. The fixer found the cases of keys and aliases.

**How it showed.** An event's `Fruit.ORANGE` was read as `Colour.ORANGE`, and its `Reject` as `Approve` by `RootModel[Approve | Reject]`.
Two members of a dict were swapped if the sender's model had a serializer and the reader took the dict as a model.

**Cause.** In each case no note named the place at which the reader looked.

| Case | Fix |
|---|---|
| An event's enums were not counted, nor anyone's enum keys. | They are. An event's enum may still be read as its plain value, or as another member if the reader's enum of that name lacks the value. |
| A `RootModel` adds the step `root` on one side only. | The reader checks a second time, as if neither side had root models. This also covers what a client sends. |
| Below a serializer every key of a dict became `*`, lest a note show a hidden key. | A key is named if the JSON has it at that place. |
| A note named a field, which the reader may know only by its alias. | It names the key that is written. |

Notes keep their layout. What is left is in `open-values.md`.

**Wrong guesses.** I first passed over a step `root` wherever the reader had no such part. That would refuse `Tree | Node` if `Tree.root`
held a `Node` that was read as a dict. Counting every plain value as a kept enum would let a `None` in the list hide a mistake.

**Tests.** `tests/workflow/test_records_for_clients.py`, from `test_nor_is_an_enum_or_what_one_side_has_in_a_root_model` on.

**Cost.** An event or a result with an enum has a note for each enum class at each place, and takes one more walk. On a busy machine, an
event of 200,000 enums took 0.42 s to write and not 0.16 s, and 50,000 records in a `RootModel` took 0.9 s to read and not 0.5 s. A client's notes change
if its value has enum keys, a record under an alias, or records in a dict below a serializer. So a request of that kind that an earlier
build of 0.4.0 sent is a `Conflict` if this one repeats it. A session of such a build that took the wrong member through a `RootModel` is refused
that value in a replay. Released clients and formats 1 and 2 have no notes, and are not affected.
