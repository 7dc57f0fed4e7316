# A sound graph parked at its first replay

**Who found it.** A tester of the frameworks.

**How it showed.** It took a cache's `ttl`, an idle timeout, `asyncio.wait` on tasks, or parallel interrupts on Python 3.13.

**Cause.** LangGraph reads the machine's clock, and makes futures and eager tasks that hash by address.

**Fix.** In a `@durable` agent its modules get the agent's clock and the loop's numbered futures, and start no eager tasks.

**Cost.** It depends on names inside LangGraph. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** The first four tests of `tests/integrations/test_replays.py`, which were also run on Python 3.13.
