# Open: long steps and paused tenants

A tester of scheduling found these. No fix has been tried, and none has a test yet.

1. Beside another tenant's batch, a session with one long tool running had no slot for a second after 60 s; it used to take about 20 s. `Standstills` now covers movable jobs, so some session is always overdue, and one with a long job running never ages.
2. With 24 sessions paused for space, another tenant gets 429 on an idle fleet. The fix hid only adopted steps, so turns that were already open keep their places. Its test checks the door only after a takeover.
3. One session's 90 s builds take a slot every 2 s until they hold 12 of 16, and another tenant's short steps reach 5.2x at p99. They used to stay at 1.6x, while the builds starved.
