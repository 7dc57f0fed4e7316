# A new version turned a PAID order into a REFUNDED one

**Who found it.** A tester of upgrades.

**How it showed.** A session moved at its restart to a version that read an enum's number as another member, swapped a named tuple's fields, or ignored a renamed field. Another moved with a chat whose pool only the old version had, and failed once that pool was dropped. A session from 0.4.0 parked where it should have stayed.

**Cause.** Two values counted as equal if their classes had the same name, and only shared fields were compared. Nothing looked at a chat's pool. The newer version was tried under the session's own rules, by which a refusal parks.

**Fix.** Values are compared by the names of their fields and members, and by value. Every old field and each chat's pool must still exist. The trial runs under rules that raise.

**Cost.** Such sessions stay on the old version, which must then stay in `previous`.

**Test.** `tests/workflow/test_versions.py`.
