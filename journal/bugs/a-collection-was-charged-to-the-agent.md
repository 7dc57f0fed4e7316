# A collection during work on values was charged to the agent

`test_a_large_value_may_take_longer_than_an_agent_may_compute[fan_out]` failed in two full runs of the suite, and never alone. It gives an agent a quarter of the time that Stoker spends on its values, and the watchdog must excuse all of that time.

The watchdog finds out what a tick was spent on from the frame in which its signal is handled. A signal that comes during a collection waits for the next Python code. If a library has added a Python function to `gc.callbacks`, that is the next code, and it belongs to none of the libraries that work on values. `langsmith` adds one as it is imported, so any app with LangGraph has one.

| In the test's fan-out of about 0.85 s | Charged to the agent |
|---|---|
| With no callback | Under 0.01 s |
| With Hypothesis's callback, which was my first guess | Under 0.01 s, since it is not written in Python |
| With a Python callback | 0.08 to 0.10 s |
| The same, now that the watchdog looks through a callback's frame | Under 0.01 s |

That is half of the test's allowance, and the same work can take twice as long on a busy machine. So it fits the failures, though I did not make the test fail alone. The test is unchanged, and a new one checks the rule without timing anything.

A callback that is not a plain function, or that calls its own helpers, is still charged as before.
