# A client's tagged union refused events that its tags told apart

**Found by** a tester of values. It was a regression of `an-event-is-read-as-another-member.md`.

**How it showed.** A deploy renamed `Report` to `ReportV1`, and `result(ReportV1 | Report)` refused every old result. So did an older
`Progress | Unknown` for a new stage, and `Failure | Event` for a `ToolFailed(Event)`.

**Cause.** The check went by the names of classes alone.

**Fix.** Another member is accepted if the named one cannot read the JSON, and the other is a dict or differs from it in a `Literal` field.
It is also accepted if only a base class is named, and the other narrows one of that base's fields to a `Literal`. A host makes the same
check of what a client sends.

**Two simpler rules that I turned down.** Passing over every record with a `Literal` field would mistake `Reject` for `Approve` if both had
`version: Literal[1]`. Accepting whatever the named class cannot read would do so if the client's `Reject` needed one more field.

**Test.** `test_a_clients_tags_choose_among_its_own_classes` in `tests/workflow/test_records_for_clients.py`.

**Cost.** The parts of a value that would have been refused are read once more.
