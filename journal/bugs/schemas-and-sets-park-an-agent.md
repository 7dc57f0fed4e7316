# A deterministic agent parked because its request was worded another way

**Found by** a code review, and shown by a tester of values.

**How it showed.** After a host's restart, an agent that asked with `returns=Dog | Cat`, or emitted a set of records with `None`, had "strayed".

**Cause.** Codecs were cached by `==`, under which both orders of a union are one. Events did not sort sets. And the journal held a digest of
a schema's exact text, which a library may change in any release.

**Fix.** The cache also holds the annotation's spelling. Sets are sorted by their JSON everywhere. The digest covers only a schema's
outline: the names of its tools and properties, and its types (`encoding/outlines.py`). Sorting unions alone would not have been enough,
and `typing` has caches of its own that lose their order.

**Tests.** `test_a_schema_follows_its_own_annotation`, `test_a_journal_holds_the_gist_of_a_schema_and_not_its_wording` and
`test_sets_are_written_alike_in_every_process`, in `tests/workflow/test_doors.py`. No other release of a library was tried.

**Cost.** A replay no longer notices a changed description or bound in a schema.
