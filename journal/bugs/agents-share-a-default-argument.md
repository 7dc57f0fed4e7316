# Sessions shared an agent's default argument

**Found by** a tester of values.

**How it showed.** With `history: list[str] = []`, a session's result held other sessions' messages.

**Cause.** A missing argument was left to Python, and sessions share a process.

**Fix.** `Signature.decode_fields` gives each run a deep copy of each default that is unhashable or a record. Other objects are left alone,
since a marker is known by its identity. It holds under all rules: no replay could depend on the shared one.

**Test.** `test_sessions_do_not_share_a_default` in `tests/workflow/test_doors.py`.

**Cost.** One copy a run.

**What the first fix got wrong.** A tester used `MappingProxyType({...})` as a default. It is unhashable and cannot be copied, so no session
opened and live ones failed. A part that cannot be copied is now shared, and the containers around it are still copied. The test is
`test_a_default_that_cannot_be_copied_is_shared`, in `tests/workflow/test_ordinary_values.py`.
