# A test paid for collecting the heap of the tests before it

**Who found it.** CI, on a commit whose source had passed CI in a fresh clone.

**How it showed.** `test_thousands_of_tied_tasks_that_share_much_data_do_not_block_their_agent` failed with `Blocking`, "at a loop that never waits for a call or a timer". It shortens the watchdog's limit from 5 s to 0.25 s. Alone, its step is charged 0.02 to 0.04 s, beside 0.2 s of search that is excused.

**Cause.** By then a pytest worker has run some 800 tests, and one full collection of its heap takes longer than 0.25 s. The step allocates a good deal, so now and then that collection falls due inside it, and the watchdog charges it to the agent. With 3 million live dicts in the process, and a full collection made due 30, 300 or 3,000 allocations into the cancel, the test failed each time with the same message. The failed run's log does not show the collection itself, so this is the cause by reproduction, not by direct sight.

The same mistake had been met once before, and fixed for two tests only, by a fixture in their file. About a dozen other tests shorten the same limit, and many more have bounds of time.

**Fix.** That fixture now applies to every test. Before each test the garbage is collected and the rest of the heap is frozen, so a test pays only for what it makes, and other tests' finalizers never run inside it. Each module begins with a collection of the whole heap, so that frozen garbage does not pile up. No test's limit, workload or assertion changed. With the fix, the three primed runs pass.

**Why the watchdog is unchanged.** A collection is one long call into C, and the watchdog charges at most 1 s for such a call, of an agent's 5 s. So only a limit shortened below a second can be used up by one. Excusing the collector's time would need a callback in every collection, and would stop watching finalizers that block.

**A wrong guess.** A large heap alone does not fail the test: 3 million lists made at import passed twice, since Python puts off a full collection until the heap has grown by a quarter.

**Test.** The test above. The fixture is in `tests/conftest.py`.
