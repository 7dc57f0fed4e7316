# Notes of classes swelled an event

**Found by** a tester of values. It was a regression of `an-event-is-read-as-another-member.md`.

**How it showed.** An event of 115 KB, with 900 records under one long key, parked its session. One of 45 KB was stored as 27 MB.

**Cause.** Each of up to 1,000 notes repeated the keys that lead to its place, and an event's size was checked before they were added.

**Fix.** Places are merged once their keys come to 16,384 characters, as they already were beyond 1,000 places. The size is checked last.

The same tester found that these notes showed the keys of a dict that a serializer hides. Below a model with serializers, they now have `*`.

**Tests.** The last three in `tests/workflow/test_records_for_clients.py`.

**Cost.** None that is new. Below those limits, each record in a dict still has a note of about 50 bytes.
