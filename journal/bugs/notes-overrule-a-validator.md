# A time ended up in the wrong zone, with no error

**Found by** a tester of values. The first half was a regression of carrying zones.

**How it showed.** A validator did `astimezone(UTC)`, and a time in London in January still arrived in London, so 150 days later it was an
hour off. Separately, a client sent a rota as dicts to a list whose validator only sorts, and half of the shifts got another shift's zone.

**Cause.** A zone is put back after validation if the offset is unchanged, and London in winter has UTC's offset. In the rota each item had
been given a default and none had a part of its own, so no item could be matched, and that was taken to mean that nothing had moved.

**Fix.** A time that already has a `ZoneInfo` after validation keeps it. For a time at offset zero in a type that runs code, the JSON is read
once more with the offset `+00:01`; if it comes back at zero, a validator chose UTC. I first meant to tell by the class of `tzinfo`, but
msgspec gives `timezone.utc` itself, just as the validator does.

`encoding/matching.py` now first matches an item to one whose parts it all holds. An item with no match is taken to have stayed only if it
has no part of another's in place of its own. Otherwise the value is refused, unless all the items have the same notes.

**Tests.** `test_a_time_is_in_the_zone_that_its_validator_chose` and the two tests after it, in `tests/workflow/test_validators.py`.

**Cost.** A value with a named zone at offset zero, whose type runs code, is read twice. A validator that converts to a fixed offset other
than zero, which is also the zone's offset on that day, is still not noticed.
