# A call that was asked again had only what was left of its timeout

**Found by** a tester of model servers.

**How it showed.** With an irregular stream, a call that took over half its `timeout` failed on every attempt.

**Cause.** One timer covered all the requests of an attempt. A repaired chat and a doubted tool call had the same fault.

**Fix.** Each request starts the timer anew, since the second is Stoker's choice and not the model's slowness.

**Test.** `test_the_unstreamed_request_has_the_whole_timeout`.

**Cost.** An attempt that needs several requests can last several times its `timeout`.
