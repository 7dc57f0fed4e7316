# An older session dropped a Pydantic dataclass's aliased fields

**Found by** a tester of values. It was a regression from 7b4c84e.

**How it showed.** A session was opened on 7b4c84e. After the upgrade a client sent `Order(dry_run=True)`, and the agent saw false.

**Cause.** Since dc7c418 a client writes such a class by its aliases. Rules 1 and 2 read it with msgspec, by name, and drop unknown keys.

**Fix.** If a message's notes name a Pydantic dataclass with aliases that msgspec would read, it is read as rules 3 read it. It is then written
as an older client would have sent it, and the earlier rules read that. No released host stores a message with notes, so their sessions
replay as they ran.

**Test.** `tests/workflow/test_aliased_dataclasses.py`.

**Cost.** Such a message passes the checks of rules 3 too. One that an unreleased build stored for an older session now replays with the value
that was sent, and not the default that it ran with, so that session can park. What is left is in `open-values.md`.
