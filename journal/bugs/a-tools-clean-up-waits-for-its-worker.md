# Cancelling all other tasks never returned in a tool

**Found by** a tester who wrote ordinary asyncio code as tools.

**Cause.** The worker's main task was in `asyncio.all_tasks()`, and ignored cancellation.

**Fix.** That task now ends once the worker has started. The loop is kept running from outside, and a shared worker's pulse is a timer.

**Test.** `cancelling_all_other_tasks` in `sandbox/ordinary_app.py`. **Cost.** None.
